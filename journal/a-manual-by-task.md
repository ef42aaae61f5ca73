# A manual by task

**Problem.** A model that tried release 0.5.0 as a new user found no page for any of a wind operator's jobs, no advice on labels, and nothing on coming from InfluxDB. The documents were 54,500 words of reference, with protocols among the instructions. Known issues were 57% of the README.
A first answer was one page of recipes. It covered the jobs, but nothing led a beginner or an operator through them.

**Decision.** The documents are of three kinds. The manual has eight pages, each for one task. The reference has every rule and limit. The internals have the protocols, proofs and formats. The manual defines each word where it first needs it, and links to the reference for the rare cases.

| Question | Chosen | What lost, and why |
|---|---|---|
| How do the examples ask? | By the commands | The recipes used `curl` with `jq` programs that rounded and laid out the answers. The `jq` was often longer than the question. The commands print all digits, which is the price |
| One cluster for all pages, or one for each? | One for each. A demo loads in 4 s on two cores | With one cluster, a page's answers would depend on what earlier pages wrote, so a reader could not begin in the middle |
| How does a test follow `status`, which changes by itself? | A block marked `eventually` is repeated until it matches | A fixed wait fails on a crowded host. A loop in the page would hide the command |
| How is a refusal shown? | A block marked `fails` must exit with 1, and its errors are compared too | The recipes had `\|\| true`, which also passes if the command succeeds |
| Is recovery only described? | It is a drill. The page kills nodes, empties a disk, restores, promotes a standby and overrides | Steps that nobody runs go stale, and they are needed at the worst time |

The test can fill in what a command prints, which alone would only pin today's answers. So a second test holds the main figures of the page on analysis to plain loops over the demo's points.

**Measured.** All pages take 68 s on two cores. They also passed in 171 s beside eight busy loops and a second run on the same two cores.

**What went wrong.** The first page of known issues dropped one issue, and advised a command that does not exist. Two existing tests caught both, but only after it had been merged.

**Not tested.** The clicks on the built-in page, the settings of Telegraf, Prometheus and Grafana, and the steps with systemd are prose. No person has read the manual: a model wrote it and checked it.

**Seen on the way, and left.**

- For some seconds after a node is killed, `status` lists every group as short of a replica, but still calls the node `active`.
- An aggregate with no range prints an empty `time` column.
- `import` names one doubt at a time, so a file with two takes three tries.
