# Heavy reads lowered the priority of an rpc node's own threads

- **Topic:** Admission and load

**Found by** a model that reviewed the change by which a worker starts the next read.

**How it showed.** With two heavy and two light callers of `eth_call` for 25 s, 86 and 84 of the main runtime's threads ran at the priority of heavy reads. No harm was measured.

**Cause.** A heavy read that ended started a light one, and the thread that was made for it inherited the lower priority. A thread cannot raise its own again.

**Fix.** A heavy read's thread hands that start to one thread of the usual priority, which does nothing else. A task on the request threads would have done too, but after a stall those run only about once a second, which is why workers start the next read at all.

**Test.** `a_light_read_that_a_heavy_one_starts_has_the_usual_priority`.

**Cost.** One more thread, and one more wake-up for a light read that follows a heavy one.
