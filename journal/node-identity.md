# Which node of which cluster is this?

## Problem

The handshake of 0.1.0 proved only that both sides hold the cluster secret. When a dead node's address led to another replica, that replica acknowledged a write twice, once under each name, and the write had one copy. A new node at a dead one's address also answered its pings, so the dead node was never replaced.

## Options

| Option | Result |
| --- | --- |
| Take the node's name from its TLS certificate | Rejected. TLS is optional, and a local cluster shares one certificate. |
| Sign the node ID in the handshake | Kept. It costs nothing per request. |
| Treat the secret as the cluster's identity | Rejected. Two clusters made from one template have the same secret and node IDs. |
| A random cluster ID in the handshake | Rejected. A process learns the ID with its first tablet map, so connections opened before that would never be checked. |
| A random cluster ID in every request | Kept. It costs 10 bytes, and the simulation covers it. |

A process that has no map yet adopts the first cluster that answers with its secret. Only distinct secrets protect that moment.

## What went wrong

- The first version checked only requests. A client that had pinged several seeds before it had a map then installed the other cluster's map, because its epoch was higher. A map now replaces only one with the same ID.
- The runbook tells operators to point `initial_members` at current nodes while keeping the old IDs. The node check refused exactly that. A ping that only fetches the map now accepts any node.

## Idle clients

A client fetched a map only when a request failed, and only from the nodes in its map. After all of those were replaced it could never recover. Asking the seeds would not help, since they were the same nodes. Each client now pings one node every 2 s, which is under 2 pings a second per node for 200 front ends and 60 nodes. A storage node with an emptied disk had the same problem; it now fetches the map from any peer that pings it with a newer epoch.
