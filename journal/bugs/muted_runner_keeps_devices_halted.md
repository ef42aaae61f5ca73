# A node that could answer but not call kept devices halted

State: fixed

**Found by** the model that tested release 0.6.1 under stress. The closing checks of that release had seen it once, and not traced it.

**How it showed.** While devices changed groups, the node that ran the round could no longer call its peers, though they still reached it. Writes of the moving devices got 503 through all other nodes for 22 s.

**Cause.** The next control leader leaves a round alone while its runner answers `regroup.Running`. The runner said yes until its tries to end the round had timed out, and could not lift its halts meanwhile.

**Fix.** While it may have devices halted, the runner says yes only if some group has answered it in the last 1.5 s. The control leader then fails the round, which is always safe. A runner that is itself the control leader can end its round.
Having it read the cut before it answers was not chosen: that shows that the node reaches the control group, and not that its round gets further.

**Tests.** `TestARunnerThatOnlyAnswersKeepsNoDeviceHalted` fails under the mutant `halts-unbounded`.

**Others of the kind.** These were read, and not tested with such a node.

| Hold | Its bound |
|---|---|
| A round that halts nothing | Its runner's calls time out, within 50 s. It holds up only the next round |
| The baton | Its holder must renew it by a call |
| A lockout | Any node ends it after a time |
| A replacement's staged steps | An answer only keeps them from being dropped early. They last 2 minutes from the gateway's last call |
| A restore's open epoch, a backup's readers | They last until the holder's own calls fail, and hold up no write or query |
| A delete that a rename's step waits for | The step gives the baton back after 2 s and tries again, until the delete has timed out |
