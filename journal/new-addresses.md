# Two nodes could not change their addresses at once

**Found by** a model that audited the store.

**Symptom.** After two of three storage nodes restarted at new addresses, requests still got 503 after 90 s.

**Cause.** Nodes dialed only the addresses in the tablet map. Changing one takes a quorum of the placement group, whose members could not find each other.

**Fix.** After a failed ping, `PeerAddresses` turns to the address in the peer's own pings, and then to the one in `initial_members`. The handshake already rejects any other node at an address.

**Cost.** If `initial_members` has an outdated address, every other ping of an unreachable peer goes there, which can delay its return by one ping timeout of 2 s. If every member of the placement group moves and none is in `initial_members`, they still cannot find each other.

**Test.** `AddressChangeTest`.
