# shellcheck shell=bash
# Bodies that nobody reads, endless loops, and links that lose large packets.
mutant unread-body net/socket/upload.go '!u.begun && !u.body.ended.Load()' 'false' ./internal/net/socket -run NoHandlerReads
mutant header-progress net/socket/limit.go 'headerStep = 512' 'headerStep = 1 << 30' ./internal/net/socket -run FirstTLSRecord
mutant spin-disk node/machine/spin.go ' && !constant(s.calling)' '' ./internal/node/machine -run EndlessLoop
