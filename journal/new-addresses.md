# Two nodes could not change their addresses at once

**Found by** a model that audited the store.

**Symptom.** After two of three storage nodes restarted at new addresses, requests still got 503 after 90 s.

**Cause.** Nodes dialed only the addresses in the tablet map. Changing one takes a quorum of the placement group, whose members could not find each other.

**Fix.** After a failed ping, `PeerAddresses` turns to the address in the peer's own pings, and then to the one in `initial_members`. The handshake already rejects any other node at an address.

**Cost.** If `initial_members` has an outdated address, every other ping of an unreachable peer goes there, which can delay its return by one ping timeout of 2 s.

**The remainder.** If every member of the placement group moved and none was in `initial_members`, they still could not find each other: the request for the map at a seed's address did not name its sender. It does now, and a node repeats it until its address is registered. The seed need not be in the placement group, so every answer to a node's ping also relays the addresses that the map lacks. Release 0.2.0 ignores that field.

**Test.** `AddressChangeTest`.
