# Cheaper verifiers

**Problem.** Forty participants run two verifiers each, and all 80 checked every signature and executed every transaction. That was about 1,840 µs of CPU
for a transaction, and four fifths of the reference deployment's memory. One honest participant must still stop an invalid block, and losing a verifier
may cost wallets 0.5 s.
