# shellcheck shell=bash
# What keeps a large fleet with TLS within a small node's memory.
mutant fleet-records net/socket/parked.go 'd.base.intake.shed()' '' ./internal/net/socket -run KeepNoRecords
mutant fleet-pieces net/socket/intake.go 'append([]byte(nil), in.raw.Bytes()...)' 'in.raw.Bytes()' ./internal/net/socket -run InPiecesStayWhole
mutant fleet-handshakes net/socket/limit.go 'c.handshake.resume()' '' ./internal/net/socket -run HandshakesTakeTurns
mutant fleet-stays api/express.go 'cap(text) > slightText && ' '' ./internal/api -run OnlyLargePosts
mutant fleet-loan storage/home/loan.go 'fullest > usualSealPercent/2' 'false' ./internal/storage/home -run Loans
