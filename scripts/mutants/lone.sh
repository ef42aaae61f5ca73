# shellcheck shell=bash
lone=./internal/sim/promises
mutant heir-lacks-cut replication/consensus/verdict.go 'kept = max(kept, min(acknowledged, s.Commit, s.Last.Index))' '_ = s' ./internal/replication/consensus -run TheHeir
mutant heir-diverged replication/consensus/verdict.go '>= kept && !s.Diverged' '>= kept' ./internal/replication/consensus -run TheHeir
mutant removal-taken-back node/replicas.go 'n.Repair.Removals.Follow(t)' '' $lone -run TakenBackVouches
mutant dead-joiner-placed replication/control/warden.go 'ok && reflect.DeepEqual' 'ok && false && reflect.DeepEqual' $lone -run JoinerThatDied
mutant dead-joiner-counted replication/placement/layout.go '(!alone || ' '(true || !alone || ' $lone -run JoinerThatDied
mutant dead-and-ready node/ready.go 'self.State == cluster.Dead' 'false' $lone -run CannotBeCalledIsNot
mutant lone-no-log node/onlycopy.go 'err == nil && !exists' 'false && !exists' $lone -run WithNoLog
mutant lone-clock-at-start storage/home/clocks.go 'c.time = reached' '_ = c' $lone -run StartsWithItsClockAhead
mutant heir-old-clock storage/home/clocks.go ' && !cluster.Leapt(c.term, term)' '' $lone -run AnHeirWithAFastClock
mutant cut-log-alone replication/consensus/host.go ':= h.wasAlone ||' ':= true ||' $lone -run EndsWhenItWasAlone
mutant lone-clock-creeps storage/home/clocks.go 'c.time >= near' 'true' ./internal/storage/home -run DoesNotCreep
