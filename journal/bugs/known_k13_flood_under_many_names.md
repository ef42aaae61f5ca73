# One flooder under many names counted as a crowd

State: fixed
Covers: known_k13_flood_under_many_names, K13

**Found by** the project's records (K13), and shown on real nodes by a tester, a model, whose part was limits.

**How it showed.** A flood sent a new `X-Shardline-Client` with each request. 14 of 19 dashboards from another address were refused.

**Cause.** Demand, places in line, turns on the cores and memory were all shared by a name that the client picks.

**Fix.** Addresses share first, and the names at an address second. A client is modest by its address or by its name, and the first outranks the second, as a flood can make most of its own names look modest. Lines at the gateway, and turns on cores and disks, go to the address that holds least. While another address has asked in the last 2 to 4 s, all names at one address may hold three quarters of the memory for queries, and of that for bodies.

**Tests.** `TestNoChoiceOfNamesHoldsUpABystander`, which also has two users behind one proxy, `TestGateServesTheAddressThatHoldsLeast` and `TestManyNamesLeaveMemoryForOtherAddresses`.

**Not settled.** The tester's script refused none of the bystander's dashboards in five runs, where the old build refused 5 of 8. But it still fails, as a fifth to three fifths of them took over 1 s. The host was very busy, and the control under one name was late too, with either build. So this may be only K24, whose expected failures are in k24_k26_first_wave.md. `TestAFloodUnderManyNamesHoldsUpNoBystander` shows it for a first wave from one address. A simulated flood that had lasted 5 s held up nobody. The script runs well in a network namespace of its own, where it uses up no ports of the host. There, on a busy host, none of 13 dashboards was refused and 3 took over 1 s, against 4 in the control. So the names no longer gain the flood anything, and why both are late was not traced. On `9319c84`, with four cores, none of 16 was refused and 2 took over 1 s.

**Cost.** Users behind one proxy then have only that much. A bystander's first request may have to wait until some of a flood's have ended. Each request looks up its address in a few more maps.

**Limits.** A flooder with many names behind the same proxy as its victims is still a crowd among them, as nothing tells them apart. The allowances for slow readers were not changed.

**Why dashboards were late.** The node answered the bystander in 25 to 100 ms. The rest was in the script, whose 400 threads share one interpreter: a chunked answer took it dozens of reads, each behind the others, which were busy with 1,000 refusals a second.
A dashboard's compact answer now states its length. With that alone 1 dashboard of 21 was late, and in another run 3 of 18.

The rest was the script's ports. It connects for each try and closes first, so each try keeps a port for a minute. Its runs stuck near 14,116 requests, which is the half of the ports that Linux tries first, and the script then took 1.7 of its two cores.
A bystander in a process of its own was answered in 20 to 100 ms all the while. Without TLS a query's refusal now closes the connection, so the node keeps that state and no port is used up (`TestOnlyAQueryThatIsExcessLosesItsConnection`).
The flood then made 33,000 requests, and the slowest of 31 dashboards took 0.3 s. Holding refusals back for up to half a second had hidden this, but broke the promise that they come at once. A flood of writes was [K24](k24_k26_first_wave.md), whatever its names, and `TestAFloodUnderManyNamesHoldsUpNoBystander` passes since that was mended.

**Writes.** In the line, many names still hid that a bystander was modest, as each had only one post waiting. An address that has none waiting now passes them (`TestAnotherAddressPassesAFloodUnderManyNames`).
On six cores of a busy host the script passes, and so does its control: none of 29 and 30 dashboards was refused or late.
