# What a small request waits for beside heavy work

## Streams

[Two CPU permits on 2 cores](stream-scheduling.md) doubled a poll's p99 on a saturated front end. A poll wakes about ten threads, and each waits until the kernel ends
the time slice of a stream. Streams yielded only to another subject, and the hosting mix has one.

One front end on 2 cores of a busy machine served 3 or 4 concurrent clones of 48 MB, whose client shared those cores, and 40 polls a second. The variant changed each second, in one JVM.

| While a small request was active within the last | Poll p50 / p90 / p99, ms | Clones, MB/s |
| --- | --- | --- |
| No yield | 14.8 / 25.0 / 40; 15.7 / 27.0 / 48 | 858; 895 |
| 20 ms, yield every 100 µs | 8.1 / 15.3 / 21; 7.5 / 13.3 / 21 | 932; 980 |
| That, and the yields take at most half of the time: kept | 8.0 / 15.2 / 23 | 942 |
| 0.3 ms, also sleep | 7.3 / 14.0 / 29 | 812 |
| 1.5 ms, also sleep | 6.5 / 12.6 / 26 | 654 |
| 5 ms, also sleep | 6.8 / 13.1 / 25 | 533 |

Without the bound, other processes on a saturated machine would get a whole time slice for each 100 µs of a stream. A lower kernel priority (`nice`, `SCHED_IDLE`) has the same
fault and no bound, so it was not built.
