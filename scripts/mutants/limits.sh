# shellcheck shell=bash
mutant reader-progress net/socket/reader.go 'if p.bytes >= pace.Bytes {' 'if false {' ./internal/net/socket -run CutOffOnly
mutant spool-descriptors net/socket/places.go 'if atWork >= most {' 'if atWork < 0 {' ./internal/net/socket -run FilesOfRequests
mutant spool-space api/spool.go 'most = min(most, s.SpoolSpace())' '' ./internal/api -run LeavesTheDisk
mutant spool-memory api/spool.go 'f.memory, s.MemoryBytes/2)' 'f.memory, s.MemoryBytes*64)' ./internal/api -run SlowReadersHave
mutant spool-bug api/send.go 'defer o.server.contain(&o.broken)' '' ./internal/api -run BugWhileSpooling
mutant bulk-bug api/bulk.go 'defer l.server.contain(&next.err)' '' ./internal/api -run BugInStoring
mutant progress-bug api/delete.go 'defer s.contain(&err)' '' ./internal/api -run BugInADelete
mutant encoder-bug api/source.go 'e.bug = catch(func() { e.text = s.encode(chunk) })' 'e.text = s.encode(chunk)' ./internal/api -run BugInEncoding
mutant bulk-overdraft api/patience.go 'if l.permit.Overdraw(bytes) {' 'if false {' ./internal/api -run WaitForEachOther
mutant bulk-evicted api/body.go ' && inTheWay()' '' ./internal/api -run CutsOffNobodyElse
mutant bulk-abandoned api/patience.go 'r.Context().Err() == nil && !socket.PeerHasLeft(r.Context())' '(true || socket.PeerHasLeft(ctx))' ./internal/api -run SenderHasLeft
mutant bulk-spins api/bulk.go 'if l.ctx.Err() != nil {' 'if false {' ./internal/api -run RefusingPoints
mutant bulk-shared-views api/arrowio/reader.go 'if r.spelt > MaxBatchBytes {' 'if false {' ./internal/api/arrowio -run ShareTheirPoints
mutant selectors-turn api/turns.go 'if !weighty || ' 'if true || ' ./internal/api -run LargeParses
mutant remote-turn api/remote.go 'turns.begin()' '' ./internal/api -run LargeParses
mutant seal-leaderless api/seal.go 'if s.Leaderless != nil {' 'if false {' ./internal/api -run HasNoMajority
mutant export-outwaits gateway/export.go 'if had < chart.MaxTimeout {' 'if false {' ./internal/gateway -run Outwaits
mutant long-lookup net/socket/headers.go '3<<20 + 64<<10' '1 << 20' ./internal/net/socket -run EscapedSelectors
mutant segment-descriptor replication/raftlog/log.go ' && !errors.Is(err, errNoDescriptor)' ' && !errors.Is(err, nil)' ./internal/replication/raftlog -run NoDescriptor
