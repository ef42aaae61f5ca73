# shellcheck shell=bash
# Rules, clocks and marks that held at another time or place.
mutant move-fast-clocks storage/home/transfer_copy.go 'len(refused) == 0' 'true' ./internal/sim/promises -run TakersClocksWouldExpire
mutant override-old-rules replication/control/override.go 'if t.Standby == nil {' 'if false {' ./internal/sim/promises -run ByADeletedRule
mutant yield-inherited storage/offload/owner.go '&& t.YieldedAt == uint64(s.here().Site)' '' ./internal/e2e -run ThatHadYielded
mutant offload-token-forgotten storage/store/ledger/owner.go '&& offloads:' '&& offloads && false:' ./internal/storage/store/ledger -run NeverForgetsItsOffload
mutant recall-holds-removal storage/offload/move.go 'calledOff() || outdated()' 'calledOff()' ./internal/sim/promises -run HoldsUpNoRemoval
