# shellcheck shell=bash
# What keeps senders that repeat at once from prolonging an outage.
mutant hasty-refusals gateway/write/refusals.go 'longestRefusal = lateVerdict' 'longestRefusal = CloseGrace' ./internal/gateway/write -run HastySenders
mutant hasty-aside gateway/write/aside.go '<= k.most/2' '<= 0' ./internal/gateway/write -run GivesWayToThoseThatWait
mutant hasty-arrival gateway/write/aside.go 'max(twin.Arrived, p.Arrived)' 'twin.Arrived' ./internal/gateway/write -run EqualWritesAreKeptOnce
