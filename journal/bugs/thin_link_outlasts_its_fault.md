# A link that had been thin stayed slow, so the next fault failed requests

State: fixed

**Found by** the independent check, with `-faults thin -mtu 1500`. A model traced it.

**How it showed.** While one node's link was policed to 300 kB/s, a write through another [seldom got `unavailable`](../runs/suspicions-0.6.1.md#beside-a-thin-link). With shorter faults, nine of them failed 43 writes and queries.

**Cause.** The host's TCP used BBR. After the policer's losses, `ss -ti` showed connections paced at 2 to 50 kB/s, one of them for over a minute after its link was sound again. They still moved, so no timeout ended them.
The node of the previous fault was thus still half cut off, and the cluster had two faults.

**Fix.** Where the host would use BBR, connections between nodes use CUBIC, or Reno if the user may not choose that. With the same load no request failed in 14 faults with CUBIC, or in 11 with Reno, four of which were lossy links. No write took 2 s.

**Wrong guesses.** `Store.pull` does not give its first holder the whole deadline, but 2 s. In the one dump that was read, only the thin node had run out of slots for pulls.

**Tests.** `TestNeitherEndOfAConnectionUsesBBR` checks the sockets' setting, and is skipped on a kernel that offers no BBR. The stall itself needs a firewall, and was tried only by the check above.

**Cost.** BBR carries more over a long link that loses packets. That was not measured.
A node of 0.6.0 still sends by BBR, and complaints about a leader wait for cluster version 6. In a cluster that was being upgraded, three thin links failed one write.
