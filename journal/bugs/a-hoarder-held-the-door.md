# A client that read no replies kept the door full

- **Topic:** Wallets

**Found by** a model that tested clients from outside.

**How it showed.** One address kept 1,000 HTTP/2 connections, asked for the page 200 times on each, read nothing, and connected again when it was closed. Two to four of 22 new wallets got no answer in 10 s.

**Cause.** The door refuses nobody until 1,024 connections have passed through a full line. These passed slowly, and meanwhile new wallets waited in the kernel's queue, which knows no order.

**Fix.** A client that has lately been closed for unread replies stands last, and is refused as soon as the line is full. Refusing every frequent client sooner would have turned away an honest burst during a pause.

**Tests.** `a_hoarder_that_connects_again_keeps_nobody_in_the_kernels_queue`.

**Cost.** Others at a hoarder's address are refused too, for a minute and only while the line is full. Streams whose bodies never come are still bounded only by the limit on connections.
