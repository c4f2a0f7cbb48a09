# No send is accepted behind a nonce that was just shed

- **Topic:** Testing
- **Summary:** While callers like it are being shed, a send behind a missing nonce is shed too.

**Problem.** A model that stressed release 0.5.0 found that all 553 payments which took over 25 s, in three overloads, had been accepted behind a missing nonce, mostly a shed one. No other took over 22.8 s.
The node already shed such a send, but only from a connection that it had just shed, or in a batch from that client. A wallet's lone send over another of a proxy's connections was accepted.

A send is shed before its signature is checked, so the node does not know whose nonce is missing.

| Option | Verdict |
| --- | --- |
| Recover the sender of each shed send | It is most of what shedding saves. |
| Remember the client and the nonce of each | Nonces are small numbers, so they collide behind one address, and a phone changes its address. |
| While it sheds anybody, shed every send behind a gap | The study's proposal. A flood would then cost honest clients the sends that arrive out of order, which once was 61 of 60,000. |
| The same, after a short wait for the gap to close | It needs a second question to the judge, and a starved machine would still shed honest sends. |
| **The same, for callers that are not much lighter than the lightest who was shed** | Chosen. A flood sheds only heavy callers, so it changes nothing for others. In a true overload anybody may have been shed. |

**What a test caught.** The first version shed a batch with nonces 1 and 0, in that order, since it looked at them as they came. The judge now takes a group in the order of its nonces. That also spares the rest of such a batch, which used to stop there.

**What is left.** A node knows only what it has shed itself. And the sends that a full log turns away are not counted, since a flood of large transactions would look light.

**Tests.** `no_send_is_accepted_behind_a_nonce_that_was_just_shed_from_another_address` and `only_a_request_like_one_that_was_just_shed_may_follow_it`.
