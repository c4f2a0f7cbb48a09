# A connection without buffers

- **Topic:** Wallets and the public ports
- **Summary:** Read small, plain requests without hyper, and give it the connection at the first that is not.

**Problem.** A wallet that waits for its receipt took 22 KiB, and the aim was 16. hyper gives each HTTP/1 connection two buffers of 8 KiB, with no setting below that.

| Option | Verdict |
| --- | --- |
| Take the socket out of hyper while its call waits | hyper cannot take it back in the middle of a request, so we would write the reply ourselves anyway. Not built. |
| Tell operators to use a proxy that speaks HTTP/2 | It only moves the connections. |
| **Read small, whole requests with `httparse`, and give the connection to hyper at the first that is anything else** | Chosen. |

The new path refuses nothing. Chunks, `Expect`, upgrades, two lengths, over 8 KiB or over 250 ms all go to hyper with the bytes read so far, so the hard cases of framing stay with the library.
hyper's own future is boxed, and is made only then.

With 10,000 waiting connections at one front, in lightly optimised builds, each took 22.1 KiB before and 10.9 after. With 100,000 over ten fronts in a release build, each took 10.5.
TLS and WebSockets were not measured, and the kernel's memory is not counted.

We hoped for less CPU too. Four runs of each build on a busy machine gave 8,900 to 17,500 calls a second before, and 10,400 to 15,800 after, which shows nothing.
