# What the fixes of release 0.5 cost together

- **Topic:** Wallets

Release 0.4.0 and commit `ffad39a1` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC machine without AVX-512. Each pair had a new seed, and every run passed the bench's checks. Later fixes are not measured here.

```sh
kestrel bench workloads/harrowgate.toml    # with that seed, and shortened to 40 s
python3 scripts/highest_rate.py --seconds 20 --seed SEED 40000 55000 70000 85000 100000
```

| Seeds 7301, 7302 and 7303 | Release 0.4.0 | With the fixes |
| --- | --- | --- |
| The reference load, until final | +0.042, +0.035, +0.046 s | +0.046, +0.041, +0.041 s |
| Until accepted, at p99 | 22.0, 20.4, 20.2 ms | 21.8, 19.8, 20.6 ms |
| The highest step that was held | 55,000; 85,000; 85,000 | 70,000; 85,000; 85,000 |
| The wait at 85,000 a second | +1.85, +0.48, +0.49 s | +1.22, +0.66, +0.65 s |
| Cores at 70,000 a second | 25.8, 23.2, 24.1 | 24.6, 24.5, 24.5 |

The host was busy with other work during the first pair, and most during the first run of release 0.4.0. In the other two pairs the fixes took 2% and 6% more CPU at 70,000 a second, and about 0.17 s more wait at 85,000.
The reference load shows no difference. Steps of 20 s are too short to show that a rate lasts.

## Just before the release

The same method compared commit `9d4e45c6`, on a slower machine of that kind. Three small fixes came after it. The reference runs passed the bench's checks. The stepped runs had no violation, but were void, since their last steps shed sends.

| Seeds 781927, 274594 and 896277 | Release 0.4.0 | With the fixes |
| --- | --- | --- |
| The reference load, until final | +0.046, +0.052, +0.060 s | +0.060, +0.053, +0.052 s |
| The highest step that was held | 40,000; 55,000; 55,000 | 55,000; 55,000; 55,000 |
| Until accepted at 55,000 a second, at p99 | 1,155, 125, 125 ms | 210, 190, 163 ms |
| Cores at 55,000 a second | 22.2, 22.6, 22.6 | 23.4, 23.3, 22.8 |
| Committed each second of 70,000 offered | 47,269; 62,868; 68,112 | 60,256; 62,178; 58,320 |

The host was busy during the first run of release 0.4.0 again. The longer wait for acceptance fits [the second round trip of each batch](a-long-batch-reordered-senders.md), though we did not measure that alone.
