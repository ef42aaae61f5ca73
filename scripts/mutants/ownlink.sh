# shellcheck shell=bash
mutant pulses-ignored replication/control/reach.go 'now-max(since, s.link.pulsedAt[n.ID]) > limit' 'now-since > limit' ./internal/sim/overload -run BehindLostPackets
mutant pulses-never-fail replication/control/ownlink.go '!fails && len(passing) > 0' '(fails || !fails) && len(passing) > 0' ./internal/sim/overload -run WhosePulsesStop
mutant old-failures-count replication/control/ownlink.go 'l.provenSince = now' '_ = now' ./internal/sim/overload -run RecoverOneByOne
mutant no-witness-asked replication/control/ownlink.go 'witness != 0 {' 'witness != 0 && false {' ./internal/sim/overload -run GivenUpOnTime
