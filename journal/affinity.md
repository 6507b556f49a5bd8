# Affinity between front ends

## The question

With random balancing, each of 200 front ends learns every pool. Does forwarding a pool's requests to a few of them save more than the hop costs,
for small requests and for clones? On one machine the hop is nearly free and a dozen JVMs are the most that fit. The smallest cluster that answers
it has one zone's worth of front ends: 40, with 9 storage nodes and 2 drivers.
