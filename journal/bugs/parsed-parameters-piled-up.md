# Parsed parameters piled up

- **Topic:** Wallets

**Found by** a model that tested clients from outside.

**How it showed.** Batches of simulations or traces, of about 60 MB in all, took an rpc node from 57 MiB to over 4 GiB in 4 s.

**Cause.** A call is parsed before it waits for a worker, and a parsed value can take hundreds of times its text. [The limit on values](parameters-fill-memory.md) bounded one call, and not the thousands that may wait.

**Fix.** Any read with over 32 values takes them from a budget before it is parsed. Parsing on the worker would have mended only the methods that were known.

**Tests.** `parsed_parameters_do_not_pile_up`, which took 1,435 MiB without the fix.

**Cost.** One more pass over each read's parameters. A client runs eight of the largest calls at once.
