// Delays IP packets between three sites, for kernels that have no netem. Site N has the address
// 10.201.N.1 and the device siteN. SIGUSR1 cuts site 1 off. The argument is each link's Mbit/s.
//
// Packets pass in the kernel's batches of up to 64 KiB, but TCP still counts segments of 1,448 bytes.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { SITES = 3, IP_HEADER_AT = 10, SITE_AT = IP_HEADER_AT + 18 };
static const double ROUND_TRIP_S[SITES][SITES] = {{0, .02, .07}, {.02, 0, .09}, {.07, .09, 0}};
static const double QUEUE_S = .1;

struct packet {
  struct packet *next;
  double due;
  ssize_t size;
  char bytes[];
};

static struct link {
  struct packet *first, *last;
  double free_at;
} links[SITES][SITES];

static struct pollfd devices[SITES];
static volatile sig_atomic_t is_cut;

static void cut(int signal) { is_cut = signal; }

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

// Returns when the next packet is due.
static double deliver(void) {
  double next = now() + .05;
  for (int from = 0; from < SITES; from++)
    for (int to = 0; to < SITES; to++) {
      struct packet *packet;
      while ((packet = links[from][to].first) && packet->due <= now()) {
        if (write(devices[to].fd, packet->bytes, packet->size) < 0) perror("a packet was lost");
        links[from][to].first = packet->next;
        free(packet);
      }
      if (packet && packet->due < next) next = packet->due;
    }
  return next;
}

static void take(int from, double bytes_per_s) {
  static char bytes[70000];
  ssize_t size;
  for (int count = 0; count < 256 && (size = read(devices[from].fd, bytes, sizeof bytes)) > 0; count++) {
    int to = bytes[SITE_AT] - 1;
    if (bytes[IP_HEADER_AT] >> 4 != 4 || to < 0 || to >= SITES || (is_cut && from * to == 0)) continue;
    struct link *link = &links[from][to];
    if (link->free_at > now() + QUEUE_S) continue;
    link->free_at = (link->free_at > now() ? link->free_at : now()) + size / bytes_per_s;
    struct packet *packet = malloc(sizeof *packet + size);
    *packet = (struct packet){.due = link->free_at + ROUND_TRIP_S[from][to] / 2, .size = size};
    memcpy(packet->bytes, bytes, size);
    *(link->first ? &link->last->next : &link->first) = packet;
    link->last = packet;
  }
}

int main(int count, char **arguments) {
  if (count != 2) return 2;
  signal(SIGUSR1, cut);
  for (int site = 0; site < SITES; site++) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR};
    sprintf(request.ifr_name, "site%d", site + 1);
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (ioctl(device, TUNSETIFF, &request) || ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4))
      return perror("/dev/net/tun"), 1;
    devices[site] = (struct pollfd){.fd = device, .events = POLLIN};
  }
  for (;;) {
    double wait_s = deliver() - now();
    ppoll(devices, SITES, &(struct timespec){.tv_nsec = (wait_s > 0 ? wait_s : 0) * 1e9 + 2e5}, NULL);
    for (int site = 0; site < SITES; site++) take(site, atof(arguments[1]) * 125000);
  }
}
