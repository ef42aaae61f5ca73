# shellcheck shell=bash
# What a request may hold, and what its answer must show.
mutant pattern-unlocked storage/state/choose.go 'return c.unlocked(func() (err error) {' 'return func(f func() error) bool { return f() == nil }(func() (err error) {' ./internal/storage/state -run BeforeEachPattern
mutant scan-ends storage/state/patterns.go 'return p()' '_ = p(); return nil' ./internal/storage/state -run EndsWithItsRequest
mutant scan-repeats storage/state/choose.go 'len(c.sel.Selectors) <= 1 ||' 'true ||' ./internal/storage/state -run OverlappingSelectors
mutant delete-unborn storage/state/deleteplan.go 'min(r.id, unborn-1)' 'min(r.id, unborn+99)' ./internal/storage/state -run WhileItIsPlanned
mutant jam-moves node/machine/jam.go 'rt, moveCheckEvery)' 'rt, sampleEvery)' ./internal/node/machine -run MovesBetweenDumps
mutant labels-floor query/labels/directory.go 'cut[g] < list.floor' 'false' ./internal/gateway -run AnExpiredToken
mutant arrow-holdback api/arrowio/writer.go 'NewWriter(held, h)' 'NewWriter(w, h)' ./internal/api -run 'ReadAsWhole'
mutant reset-cut-answer net/socket/limit.go '_ = tcp.SetLinger(0)' '' ./internal/net/socket -run OverHTTP10
mutant header-stall net/socket/limit.go 'os.ErrDeadlineExceeded) &&' 'os.ErrDeadlineExceeded) && false &&' ./internal/net/socket -run GetsNo400
mutant header-bytes net/socket/headers.go 'for h.total > h.most {' 'for false {' ./internal/net/socket -run UnfinishedHeader
mutant silent-places net/socket/places.go '&& p.grace > 0' '&& false' ./internal/net/socket -run SilentConnections
mutant ungreeted net/transport/transport.go 'NewPlaces(ungreetedPlaces(),' 'NewPlaces(1<<20,' ./internal/net/transport -run SilentConnections
mutant stray-quote api/lineproto/parser.go 'return second, 1, errOpenString' '_ = second' ./internal/api/lineproto -run TestCases
mutant label-separator model/series/series.go 'separator, "\xfe")' 'separator, separator)' ./client -run NotUTF8
mutant body-utf8 api/request.go 'if !utf8.Valid(text)' 'if !utf8.Valid(nil)' ./internal/api -run NotUTF8
mutant own-endpoint model/backups/location.go 'if l.KeyID != "" ||' 'if true ||' ./internal/model/backups
mutant node-http1 net/socket/limit.go 'SetHTTP1(true)' 'SetHTTP1(true); web.Protocols.SetHTTP2(true)' ./internal/net/socket -run OffersHTTP2
mutant client-http1 ../client/client.go 't.Protocols.SetHTTP1(true)' 't.Protocols = nil' ./client -run DeclinesHTTP2
mutant jam-glance node/machine/jam.go ' && !j.rested[id]' '' ./internal/node/machine -run StarvedNode
mutant jam-woken node/machine/jam.go 'runtime_pollWait("' 'nothing("' ./internal/node/machine -run StarvedNode
mutant also-naming gateway/unreachable.go 'append(e.Unreachable, more()...)' 'e.Unreachable' ./internal/gateway -run 'Names.*Lost'
mutant continued-line api/lineproto/parser.go 'if p.continued {' 'if false {' ./internal/api/lineproto -run TestCases
mutant export-after gateway/export.go 'from != nil {' 'from != nil && false {' ./internal/gateway -run GoesOnAfter
mutant export-renew ../client/export.go '< forgottenAfter }' '< 0 }' ./client -run RenewsItsSnapshot
mutant export-hold gateway/export.go 'return gw.cfg.Home.Hold(ctx, q.cut)' 'return nil' ./internal/sim/promises -run RenewedSnapshot
mutant repeat-waived storage/home/replace.go 'req.Repeat && untried' 'false && untried' ./internal/e2e -run ThatTheClientRepeats
mutant repeat-not-waived storage/home/replace.go 'req.Repeat && untried' 'req.Repeat || untried' ./internal/e2e -run ThatTheClientRepeats
mutant revoke-version api/accounts/grants.go 'Key: old.Key, Value: value, Checked: true' 'Key: old.Key, Value: value' ./internal/api/accounts -run LateRevocation
mutant repeat-restart storage/state/snapshot.go 's.lastReplace = s.LastDelete' 's.lastReplace = 0' ./internal/storage/state -run WaivesNo
