# Writes through other nodes fail while a leader's link loses some of its packets

State: open

**Found by** a tester (a model), on real processes.

**How it showed.** The link of one node of five lost 13% of its packets. The node kept its leads, or got them back, and up to a sixth of the writes through the others got `unavailable`. From 20% on it mostly lost its leads soon.

**Cause.** At such a loss TCP carries far less than the node's groups need, and nothing judges that. Pulses mostly pass. `liveness.Table.sound` finds a link narrow only if an echo is missing for over 1.6 s, and tries 64 KiB once in 30 s. `consensus.situation.heir` even hands the node leads.

**Fix.** None yet, and none was tried. A link would have to be judged by how long its real calls queue beside other links', in a way that deposes nobody in a flood.

**Tests.** `TestNoWriteFailsWhileALeadersLinkCarriesOnlyEchoes` (internal/sim/overload) is expected to fail, and did at 6 seeds of 6. The simulator has no TCP, so the test stands in for the loss with a link that passes echoes at once and carries larger messages at 100 kB/s. A fix must also be tried under real loss.

**Cost.** None.
