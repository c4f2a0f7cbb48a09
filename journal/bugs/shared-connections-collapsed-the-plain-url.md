# Shared connections collapsed a node at its plain URL

- **Topic:** Links and followers

**Found by** a model that stressed release 0.4.0. The manual had listed it as a limit.

**How it showed.** A node with a quarter of a core was offered 3,000 stock wallets a second over HTTP/2. In the last run before the fix, 228 of 7,543 sends had no answer in 9 s, and 2,730 wallets that had paid got no receipt.

**Cause.** [The turnstile](../a-crowd-of-stock-wallets.md) stood only at `/wallet`.

**Fix.** It stands at every URL.

**Test.** `only_some_of_a_crowd_begin_their_payments_at_once_at_the_plain_url_too`.

**What it costs.** In an overload, fills, nonces and estimates at the plain URL can get -32002 `overloaded`, and fewer wallets pay, as at `/wallet`.
