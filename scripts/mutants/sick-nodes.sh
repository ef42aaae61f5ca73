# shellcheck shell=bash
# A node that catches up, or can only answer, holds up no other.
mutant log-read-locked replication/consensus/unread.go 'r.pinning = append(r.pinning, u)' 'r.pinning, _ = append(r.pinning, u), r.host.disk.Load(r.group, u.stored, nil)' ./internal/replication/consensus -tags checked -run SlowLog
mutant stand-in-sent replication/consensus/unread.go 'u.message.Entries = entries' '_ = entries' ./internal/replication/consensus -run CatchesUpFromASlowLog
mutant unread-unpinned replication/consensus/writer.go 'first = min(first, u.stored[0].Segment)' '_ = u' ./internal/replication/consensus -run SegmentsStay
mutant read-untrimmed replication/consensus/unread.go 'r.host.requestTrim()' '' ./internal/replication/consensus -run SegmentsStay
mutant read-unwatched replication/consensus/watchdog.go 'h.reading.look(0, leniency)' 'false' ./internal/replication/consensus -run CannotReadItsLog
mutant inbox-waits replication/consensus/inbox.go 'if !in.open.Load() && r.mu.TryLock() {' 'if r.mu.Lock(); true {' ./internal/replication/consensus -tags checked -run APulsePasses
mutant inbox-overtaken replication/consensus/inbox.go '!in.open.Load() && ' '' ./internal/replication/consensus -run AnInboxKeeps
mutant halts-unbounded storage/regroup/round.go 'until != 0 && r.Runtime.Now() > until' 'until < 0' ./internal/sim/promises -run ARunnerThatOnlyAnswers
