# Fuzzing the parsers

Four Jazzer targets cover the pack, delta, protocol and chunk parsers. Each is also an ordinary test with seeded inputs,
so the build does not depend on Jazzer. To fuzz one, put Jazzer 0.30 and the module's test class path on the class path:

```sh
java -Xmx256m -Dio.netty.noUnsafe=true com.code_intelligence.jazzer.Jazzer \
  --target_class=dev.packtable.store.PackFuzzTest '--instrumentation_includes=dev.packtable.**' \
  '--custom_hook_includes=dev.packtable.**' -max_total_time=120 -timeout=20 CORPUS_DIR
```

Without `io.netty.noUnsafe`, Jazzer's `Unsafe` hook throws while Netty's allocator initializes. That voided the first run.

## The first two targets

`ProtocolFuzzTest` ran 2.0 million inputs in 241 s, and `PackFuzzTest` 169,147 in 201 s. Neither found anything. The pack
target pushes its input, and then clones and verifies it.

Does that reach the delta and chunk parsers? By lines, yes: its corpus covers 39 of the 50 lines of `Deltas`, as many as
the delta target does, and 18 of 21 in `DataChunk`. But its records have under 256 bytes, so no copy has the default
length of 64 KiB, and no chunk or locator page is ever full. Both parsers therefore got a target of their own.

## All four, at 4cb6e32

Each ran for 121 s on part of one core. The pack, delta and protocol corpora began with the tests' valid inputs.

| Target | Property | Inputs | Lines that its corpus covers | Findings |
| --- | --- | --- | --- | --- |
| `PackFuzzTest` | Refused, or stored so that it verifies and clones | 24,736 | `EntryHeader` 46/46, `PackScanner` 42/46, `DeltaResolver` 49/52, `ZlibScanner` 21/36 | None |
| `DeltaFuzzTest` | Refused, or the same result as JGit's | 2,710,195 | `Deltas` 39/50; the class also holds the encoder | None |
| `ProtocolFuzzTest` | Served, or refused as invalid | 1,949,252 | `PacketReader` 47/48, `FetchArguments` 50/52, `PushArguments` 29/30, `FilterParser` 22/23 | None |
| `ChunkFuzzTest` | Any layout reads back exactly; a flipped bit is detected | 8,557 | `RecordPage` 15/15, `DataChunk` 15/21, `LocatorPage` 24/26, `GraphPage` 7/8 | None |

The line counts are JaCoCo's, from a replay of each corpus. Jazzer's own `--coverage_report` showed no covered line in
most classes that had run, `PackScanner` included.

The protocol target's repository is empty, so it tests parsing and not the planning of a pack. `RefLayer` is reached only
through the pack target.

## Raw bytes as a chunk

The chunk parsers validate nothing, because a chunk's SHA-256 is checked before it is parsed. A temporary target gave them
raw bytes anyway, and allowed any `RuntimeException`. After 136,562 inputs it found that `DataChunk.findExternalBase`
never returned if the base column had a cycle. Only a faulty writer could store one. The method now throws unless every
local base precedes its delta, and `ChunkFuzzTest` checks that of the writer. The raw target was not kept, since
it can assert nothing about a result.
