# The production configuration of 0.4.0

**A unit of the hosting mix takes 6.3 CPU seconds: 0.25 of stock git's, for a goal of 0.17, and 0.84 of release 0.3.0's. The goal of 10 times git's sustained rate is not reached either.**
No request failed, and no answer was wrong. The builds are d44eecab, c043d8d, and git 2.56.0 behind lighttpd 1.4.79.

## Method

The history had 8,000,046 objects in 1.75 GB, from a seed that no tuning had used, with 1,000 forks and 20,000 ageing pushes. A virtual machine with 32 AMD EPYC cores (family 25) and 128 GiB ran nothing else.
Servers had 16 cores, and clients the others. The three set-ups ran together, and took 16 minutes. Then the systems took turns: each was started, had its files read into the page cache, was warmed up, measured and stopped. No process of another system existed meanwhile.

```sh
run='bin/packtable-bench run --seed 40427 --ageing-pushes 20000 --repeats 1 --seconds 24'
$run --systems packtable --scenarios set-up    # and the same for git
$run --systems packtable --node-down --warm-up-seconds 80 --rates 2 --search-from packtable=2.8 --search-step 10 --search-runs 3 \
    --scenarios fixed-rates,mix,concurrent-clones,requests,cold-clones
$run --systems git-cached --search-from git-cached=0.45 --search-step 15 --search-runs 2 --scenarios mix
$run --systems git --warm-up-seconds 36 --search-from git=0.45 --search-runs 1 --scenarios concurrent-clones,mix,requests
```

0.3.0 ran the same clients, with its own `--dir` and `-Dpacktable.home`. Except for git with its cache, each search started from the previous one's result.

| Deviation from the configuration | Effect |
| --- | --- |
| A run has 48 to 82 units, not 1,000 | Only polls and fetches have 1,000 samples. A full clone's p99 is its maximum. |
| packtable's runs last 24 s, and git's 107 to 123 s | This favors packtable: see [the sustained rate](#the-sustained-rate). |
| The fixed rate is 2 units a second for packtable, and 0.45 for git | Each keeps 11 to 14 cores busy. git cannot serve 2. |
| The front ends had a heap of 3.8 GB for the import. No control group enforced their 4 GiB. | The largest peaked at 3,600 MiB resident in a measured turn. |
| `grace_period` was 60 s and `dead_node_timeout` 24 h. Load replaced the built-in warm-up. | JIT compilation was 2% of the front ends' CPU. |
| The clients negotiate AES-128 and X25519 with both systems | Stock git 2.56 negotiates AES-256 with both, and a hybrid key exchange with packtable. |
| The hour ended before the third turns of 0.3.0 and of git without its cache | git without its cache has two turns. The third of 0.3.0 followed 12 minutes later, on another such machine with a new set-up, and 0.1 stolen cores. |

## Every run of the mix

Latencies are p50/p99 in ms, and a clone's is to its first byte. Bold misses a limit. Other tenants of the host stole cores during the first round: 3.7 from 0.4.0, 0.7 from git with its cache and 1.4 from 0.3.0. Later it was under 0.05.

| Round | System | Units per second; units | CPU s; GB per unit | Poll | Fetch | Push | Depth-1 clone | Full clone | Slowest clone, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 2; 48 | 7.80; 3.22 | 14/46 | 30/93 | 77/162 | 97/269 | 75/926 | 108 |
| 1 | 0.4.0 | 2.8; 68 | 7.99; 3.37 | 25/**116** | 62/216 | 180/417 | 205/608 | 252/**3,060** | **59** |
| 1 | 0.4.0 | 2.55; 62 | 7.06; 3.23 | 13/44 | 28/92 | 74/177 | 98/231 | 86/847 | 105 |
| 1 | 0.4.0, profiled | 2; 48 | 7.43; 3.43 | 11/37 | 24/64 | 70/143 | 79/197 | 89/172 | 124 |
| 1 | git, cache | 0.45; 48 | 32.1; 3.53 | 36/90 | 89/266 | 283/**1,060** | 341/**1,930** | 197/750 | **60** |
| 1 | git, cache | 0.39; 48 | 30.8; 3.35 | 23/64 | 64/180 | 228/**730** | 323/**1,160** | 170/371 | **82** |
| 1 | 0.3.0 | 2; 48 | 7.68; 3.29 | 10/36 | 23/71 | 54/119 | 79/251 | 49/124 | 152 |
| 1 | 0.3.0 | 2.55; 62 | 7.17; 3.28 | 14/69 | 36/135 | 74/223 | 125/522 | 63/160 | **89** |
| 1 | 0.3.0 | 2.32; 56 | 6.89; 3.31 | 9/44 | 24/80 | 51/143 | 81/259 | 48/116 | 136 |
| 1 | git | 0.45; 48 | 33.1; 3.59 | 25/48 | 68/130 | 241/430 | 366/696 | 177/337 | **63** |
| 2 | 0.4.0 | 2; 48 | 6.29; 3.17 | 7/23 | 16/53 | 41/101 | 62/177 | 58/158 | 247 |
| 2 | 0.4.0 | 2.55; 62 | 6.48; 3.25 | 9/33 | 20/72 | 51/168 | 72/211 | 76/147 | 121 |
| 2 | 0.4.0 | 2.81; 68 | 6.47; 3.31 | 9/34 | 20/63 | 53/144 | 81/198 | 76/544 | 116 |
| 2 | 0.4.0 | 3.09; 75 | 6.55; 3.26 | 10/45 | 24/87 | 65/154 | 94/246 | 87/**1,770** | **96** |
| 2 | git, cache | 0.45; 48 | 25.8; 3.53 | 20/57 | 55/168 | 198/**606** | 272/**1,080** | 142/559 | 103 |
| 2 | git, cache | 0.39; 48 | 25.3; 3.69 | 19/50 | 49/133 | 189/**547** | 265/963 | 136/590 | 114 |
| 2 | 0.3.0 | 2; 48 | 7.58; 3.34 | 9/29 | 22/63 | 50/107 | 82/243 | 44/95 | 196 |
| 2 | 0.3.0 | 2.32; 56 | 7.05; 3.23 | 9/38 | 25/85 | 53/118 | 83/256 | 58/146 | 131 |
| 2 | 0.3.0 | 2.55; 62 | 7.55; 3.41 | 12/64 | 33/124 | 71/188 | 117/424 | 68/160 | **86** |
| 2 | git | 0.39; 48 | 30.1; 3.51 | 19/42 | 52/112 | 195/363 | 331/642 | 174/382 | **97** |
| 3 | 0.4.0 | 2; 48 | 6.33; 3.34 | 7/23 | 15/44 | 40/95 | 63/189 | 62/122 | 312 |
| 3 | 0.4.0 | 2.81; 68 | 6.13; 3.24 | 9/29 | 19/59 | 50/111 | 77/187 | 76/435 | 135 |
| 3 | 0.4.0 | 3.09; 75 | 6.12; 3.19 | 10/38 | 23/77 | 63/129 | 93/215 | 88/334 | 108 |
| 3 | 0.4.0 | 3.4; 82 | 6.34; 3.35 | 11/62 | 28/130 | 75/262 | 95/289 | 103/**1,030** | **87** |
| 3 | git, cache | 0.45; 48 | 24.2; 3.49 | 19/51 | 53/149 | 190/**552** | 268/**1,130** | 159/666 | 109 |
| 3 | git, cache | 0.39; 48 | 25.4; 3.48 | 19/46 | 52/130 | 188/**538** | 276/920 | 159/656 | 145 |
| 3 | 0.3.0 | 2; 48 | 7.37; 3.27 | 8/32 | 21/67 | 46/107 | 80/224 | 44/122 | 149 |
| 3 | 0.3.0 | 2.55; 62 | 7.38; 3.29 | 11/57 | 29/110 | 65/177 | 93/371 | 63/173 | **99.7** |
| 3 | 0.3.0 | 2.32; 56 | 7.02; 3.34 | 9/36 | 25/79 | 52/123 | 81/264 | 46/149 | 137 |

Round by round, 0.4.0 took 0.24, 0.24 and 0.26 of the CPU of git with its cache.

## Clones and small requests alone

Each cell has one figure per turn. A small request's figures are of 1,000 requests from 8 clients. git ran without its cache, since each cloned tip had moved.

| | 0.4.0 | 0.3.0 | git |
| --- | --- | --- | --- |
| 12 concurrent clones: s to the last byte | 3.62, 3.11, 3.07 | 3.45, 3.36, 3.53 | 10.9, 9.85 |
| CPU s per clone | 3.47, 3.27, 3.01 | 3.33, 3.15, 3.33 | 12.5, 12.0 |
| The same through cold front ends: s | 5.56, 4.59, 4.19 | 5.82, 6.97, 6.69 | |
| CPU s per cold clone | 6.32, 5.84, 5.34 | 6.88, 9.04, 7.74 | |
| Poll, p50/p99 ms | 4.5/9.5, 4.2/8.2, 3.5/7.4 | 3.7/6.5, 3.6/5.7, 4.0/6.9 | 25/36, 23/33 |
| Fetch | 9.7/20, 8.5/22, 7.4/16 | 9.6/19, 9.6/20, 9.4/19 | 53/83, 52/79 |
| Push | 35/56, 30/62, 26/51 | 29/51, 29/49, 28/48 | 192/236, 175/237 |
| CPU ms per poll | 2.7, 2.6, 2.2 | 2.2, 2.2, 2.4 | 19, 17 |
| CPU ms per fetch | 6.6, 6.2, 5.2 | 7.4, 7.9, 7.5 | 46, 46 |
| CPU ms per push | 28, 26, 21 | 31, 35, 31 | 183, 169 |

Three things are worse than in 0.3.0, and none was profiled. A poll alone has a p99 about 2 ms higher. A full clone's first byte in the mix comes about 15 ms later at p50, and has a longer tail near saturation.
The import with the creation of the forks took 375, 276 and 252 s against 340, 248 and 235, in three set-ups, each beside the other systems' set-ups.
In both releases, a concurrent full clone takes 0.27 of git's CPU, and so misses the standing limit of a quarter.

## Where the time goes

One thread on this machine needed 0.585 s per GB for SHA-1, 0.262 for AES-GCM and 0.310 for a socket. A unit has 3.3 GB, so **the limit is 3.8 s** if every byte is hashed, and 1.9 s if none is. The measured 6.3 s is 1.7 times the first.
The shares are from async-profiler on four front ends in the first round, scaled to the third round's total.

| Work | Share of the front ends | CPU s per unit |
| --- | --- | --- |
| Socket writes | 20% | 1.14 |
| TLS encryption | 18% | 1.06 |
| SHA-1 of packs, after checkpoints | 15% | 0.85 |
| Iterating over chunks and entries, recording offsets, and checksums | 13% | 0.77 |
| Copying out of the cache and into packets | 10% | 0.55 |
| Planning, tree walks and re-encoding | 6% | 0.37 |
| GC and JIT compilation | 4% | 0.24 |
| Pushes and compaction | 2% | 0.10 |
| Event loops, handshakes, storage calls and the rest | 12% | 0.71 |
| Storage nodes | | 0.52 |

**What stands in the way of 0.17.** The goal allows 4.4 s. Sockets, TLS, SHA-1 and the storage nodes take 3.6, so the other six rows would have to fall from 2.7 s to 0.8. No method in them has over 5% of the profile.

## The sustained rate

The searches ended at 2.55, 2.81 and 3.09 units a second for 0.4.0, and at 2.32 three times for 0.3.0. **Those rates hold for 24 s only.** At 6.2 s per unit, 16 cores serve 2.6 units a second, and 2.2 at 0.3.0's 7.2 s.
Above that, clones accumulate and finish after the last arrival. The clone rate was among the missed limits of each of packtable's failed runs, with 13 to 15 server cores busy and at most 10.3 of the clients'.

git kept the limits in none of its 8 runs, but missed them narrowly at 0.39: without its cache by the clone rate, and with it by the pushes' p99. Its search was too short to go lower.
In the rehearsal it kept them for 24 units at 0.4 without its cache, and at 0.25 with it. So git's rate is probably a little under 0.39, and the ratio about 7.

**What stands in the way of 10.** It needs about 3.9 units a second, which is 4.1 CPU seconds per unit on 16 cores: within a tenth of the hardware's limit.

## The rehearsal, and the clients

An earlier run of b2a098fa on the same history gave 6.99 s per unit against 8.07 for 0.3.0, 24.5 to 26.5 for git with its cache, and 28.7 without. Both releases sustained 2.6 units a second, but the clients kept 13 to 14 cores busy, and so may have been the limit.
Those clients used the JDK's TLS sockets. With BoringSSL they take 4.3 cores per unit per second instead of 6.1.

## Real commits

The `replay` command of [the manual](../docs/performance.md#real-commits-through-cold-front-ends), alternating between the releases, on 8 cores of a machine with a load average of 13 to 126. Cells are p50/p90/p99 in ms.

| Release | Push | git's push | Fetch | git's fetch |
| --- | --- | --- | --- | --- |
| 0.4.0 | 137/173/302 | 144/188/305 | 101/126/224 | 97/127/212 |
| 0.3.0 | 151/199/287 | 146/180/285 | 106/133/230 | 99/137/217 |
| 0.4.0 | 137/168/296 | 147/173/326 | 99/133/199 | 99/123/198 |
| 0.3.0 | 144/191/297 | 144/180/294 | 101/134/203 | 94/128/195 |
| 0.4.0 | 169/216/341 | 191/249/367 | 129/169/243 | 128/160/295 |
| 0.3.0 | 178/341/539 | 165/273/572 | 127/219/337 | 110/194/447 |

## Next steps

1. Run `long-mix`, and search git's rate from 0.35. That takes about two hours.
2. Profile a lone poll and a full clone's first byte beside 0.3.0.
3. Measure `import`, and the mix with caches of 128 MiB. Neither was run.
