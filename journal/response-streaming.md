# Streaming responses

A warm clone is mostly the cost of moving bytes from the chunk cache to a socket, and it must not delay polls.

All figures are from a 2-core machine that other work kept busy (load average 2 to 10), so they are noisy. The store was
replaced by a 1 GB pack in 100 KB slices of a 64 MiB array, and curl drained it over loopback. CPU is the server
process's, from `/proc`.

## One copy

JGit's `SideBandOutputStream` copies into its own buffer, and the socket then copies that to direct memory. Instead,
`PacketWriter` copies each slice once into a pooled direct buffer, and fills in a packet's length when it ends. The JDK
copies any heap array before a socket write, so this copy can go only if the chunk cache moves off the heap.

## Who writes to the socket

The first version (9643804) handed each full buffer to Netty's event loop. I expected that to cost 10 to 20 µs a buffer.

| Buffer | CPU ms per GB, three runs |
| --- | --- |
| 64 KiB | 1,390; 1,300; 1,340 |
| 256 KiB | 900; 670; 630 |
| 1 MiB | 1,200; 1,060; 730 |

The first two rows put it near 55 µs, and a larger buffer did not help. Since edebff0, the response's thread writes to the
non-blocking socket itself, and the event loop gets only what the socket did not take. Alternating, nine runs each:

| Writer, with 256 KiB buffers | Median | Range |
| --- | --- | --- |
| Event loop | 730 | 630 to 890 |
| The response's thread | 420 | 330 to 620 |

With direct writes, 128, 256 and 512 KiB were within the noise of each other.

TLS still goes through the event loop: 1,010 to 1,560 with the JDK's engine, and 1,060 to 1,240 with BoringSSL, so the
native library was not added at first; [read-rooflines.md](read-rooflines.md) has why it was later. SSH with AES costs 2,490 to 2,720.

## Busy virtual threads starve new requests

Clones first ran on virtual threads, and called `Thread.yield()` every 2 ms. I assumed that this lets a new request in.
An overload run then showed a poll of 3.3 s. In a ten-line program with one carrier and four threads that yield every
2 ms, a thread started from outside did not run until all four had ended. The likely cause is that a carrier keeps
taking tasks from one queue while it is not empty. Parking for 1 ns or 50 µs instead was no better.

Large packs, logs, blobs, diffs and archives now run on platform threads, which the kernel preempts. Polls during 12 concurrent
1 GB clones with SHA-1, two runs each:

| Clones run on | Poll latency | CPU ms per GB |
| --- | --- | --- |
| Virtual threads that yield | The first poll took 14.5 s; 7.5 s | 1,301; 1,152 |
| Platform threads | p50 13 ms, p99 60 ms; p50 54 ms, p99 153 ms | 1,419; 1,276, polls included |

## Small requests

A small response is one write with its headers, and the handler does not wait for it. `ls-refs` of an empty repository on
in-memory tables costs 60 µs of CPU at 32 connections, 138 µs at one, and about 290 µs with a new connection each time.
No method of ours had over 5% of the Java samples, so I left it.

A v0 advertisement of 100,000 refs (6.6 MB) takes 12 to 22 ms from the cache. One of a million refs (67 MB) does not fit
the cache of a 512 MiB heap, and is encoded as it is sent in 0.5 to 1.0 s.

## TLS on the response's thread

With release 0.1.0, a cached clone of 8 million objects cost 4.2 CPU s under TLS. The event loop read each buffer from another
core's cache, and allocated one output buffer per 16 KiB record.

| Option | Decision |
| --- | --- |
| `SslHandler.setWrapDataSize` | Not tried. It saves the allocations, but keeps the wake-ups and the cache misses. |
| The native epoll transport | Not tried. A raw descriptor that the event loop closes can be reused while another thread writes to it; `SocketChannel` prevents that. |
| Call the handler's `SSLEngine` from the response's thread | Built |

TLS records must reach the socket in the order of their encryption, and the event loop still reads. BoringSSL answers a key
update only with the next application data, so the loop writes nothing meanwhile. `HttpsTest` updates keys during a response.
With the JDK's engine, responses still go through the loop.

This change was timed only together with the [off-heap cache](off-heap-cache.md).

A long response later came to collect 1 MiB for each write: see [streamed-packs.md](streamed-packs.md).
