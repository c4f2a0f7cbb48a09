#define _GNU_SOURCE
#include <stdio.h>
#include <fcntl.h>
#include <time.h>
#include <unistd.h>
#include <sys/resource.h>
static double now(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
static long sw(){struct rusage r;getrusage(RUSAGE_SELF,&r);return r.ru_nvcsw;}
char b[4096];int main(){int f[2];double c[2]={},w[2]={},s[2]={};for(int k=0;k<2;k++)f[k]=open(k?"p":"q",O_CREAT|O_TRUNC|O_WRONLY,0600);
for(int i=0;i<400;i++)write(f[1],b,4096);fsync(f[1]);
for(int i=0;i<200;i++)for(int k=0;k<2;k++){usleep(4000);double a=now(3),x=now(1);long v=sw();pwrite(f[k],b,3000,i*3000);fdatasync(f[k]);c[k]+=now(3)-a;w[k]+=now(1)-x;s[k]+=sw()-v;}
for(int k=0;k<2;k++)printf("%s cpu %.0f wall %.0f sw %.1f\n",k?"prewritten":"append",c[k]/200,w[k]/200,s[k]/200);unlink("p");unlink("q");}
