# shellcheck shell=bash
mutant twin-report replication/consensus/reask.go 'clear(r.inquiry.reports)' '' ./internal/replication/consensus -run ReplacedProcess
mutant lane-former-address net/transport/lane.go 'go n.awaitMove(peer, dialled, hungUp)' '' ./internal/net/transport -run FormerAddress
mutant topology-bad-sector replication/control/file.go 'errors.Is(err, syscall.EIO)' 'errors.Is(err, syscall.E2BIG)' ./internal/replication/control -run BadSector
