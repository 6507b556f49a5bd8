# Metadata had no checksum in transit

**Found by** a model that read the fault model, which excluded this case.

**Symptom and cause.** Without `cluster.tls`, a flipped bit in a ref update, a Raft entry or a list of keys was accepted. Only the values of cells had checksums.

**Fix.** A frame has a CRC-32C of its size and one of its header. A mismatch closes the connection, and the caller retries. The size is checked on its own, because a wrong one could allocate 256 MiB.

The checksums are the first field of `FrameHeader`, so release 0.2.0 ignores them. Each side says in its signed handshake that it sends them. They therefore protect any two upgraded processes before the cluster version rises.

**Cost.** 9 bytes per frame, and one CRC-32C of the header on each side.

**Test.** `FrameCodecTest` flips every bit of a frame.
