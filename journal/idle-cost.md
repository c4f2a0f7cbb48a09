# Idle cost

**Problem.** The reference deployment is 114 processes that each do little. Together they took 42 GiB and 6 cores.
