# Load from many machines

## The question

Where does release 0.3.0 (c043d8d) spend its time when each server has a machine of its own, under the fleet's mix, in one busy
repository, and with a closed loop of writers? On one machine, servers and clients share cores and a loopback network, so waiting
for a core cannot be told from waiting for another node. And what does a driver cost on a real network, so how many does 50 times
the customer's rate need? The smallest cluster that answers this has 6 storage nodes, 8 front ends and 2 drivers.
