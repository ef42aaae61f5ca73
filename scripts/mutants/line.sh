# shellcheck shell=bash
# The line in which writes wait, and the posts that it joins.
mutant write-outage gateway/write/line.go 'way.OnOutage(l.outage)' 'way.OnOutage(func() {})' ./internal/sim/overload -run 'Outage|Wedged|DeadControl'
mutant bar-withdrawn gateway/write/awaited.go 'if s.Withdrawn {' 'if false {' ./internal/storage/home -run WithdrawnOnItsWay
mutant withdrawn-write gateway/write/load.go 'case p.withdrawn():' 'case false:' ./internal/gateway/write -run Withdrawn
mutant left-backdated gateway/write/trip.go 'if trip.Standing != nil {' 'if false {' ./internal/storage/home -run LeftUndoes
mutant left-overdue gateway/write/post.go 'p.Held != nil && !p.Patient' 'false' ./internal/storage/home -run AnOverdueWrite
mutant left-slow-upload gateway/write/post.go ' && p.Held() > due' '' ./internal/storage/home -run AnOverdueWrite
mutant bulk-awaits-seal api/bulk.go '!write.AwaitsSeal(err) ||' 'true ||' ./internal/api -run WaitsForASeal
mutant line-keeps gateway/write/kept.go 'if !p.Patient && p.Departed() {' 'if false {' ./internal/api -run WhateverRefusedIt
mutant line-keeps-withdrawn gateway/write/post.go '!s.Withdraws && s.hasLeft()' 's.hasLeft()' ./internal/api -run NobodyWillRepeat
mutant line-keeps-all gateway/write/kept.go 'for k.stats.KeptBytes-k.asideBytes > k.most {' 'for false {' ./internal/gateway/write -run KeepsTooMany
mutant line-keeps-devices gateway/write/kept.go 'devices = p.Source.(Parts).byDevice()' 'devices = make([]Parts, 1)' ./internal/gateway/write -run OnlyTheDevices
mutant line-unbounded gateway/write/lane.go 'before > bound &&' 'before > bound && false &&' ./internal/gateway/write -run ShedEarly
mutant line-memory gateway/write/line.go 'case !l.makeRoom(p):' 'case false:' ./internal/gateway/write -run WithinItsMemory
mutant line-names gateway/write/lane.go 'p.work() * l.names[address]' 'p.work()' ./internal/gateway/write -run UnderAnyNames
mutant line-in-vain gateway/write/lane.go 'l.inVainAt = now' '_ = now' ./internal/gateway/write -run FarSlower
mutant join-spoilt gateway/write/load.go 'spoilt = spoilt || p.Stored > 0' '' ./internal/gateway/write -run WouldAlone
mutant join-slow gateway/write/load.go 'p.slow = way.IsSlow(first)' '' ./internal/gateway/write -run SlowToCheck
mutant slow-lanes gateway/write/line.go 'lanes = l.lanes[sizes:]' '' ./internal/gateway/write -run SlowToCheck
mutant join-apart gateway/write/load.go '&& inTime &&' '&& false &&' ./internal/gateway/write -run OnlyThePostOf
mutant join-own-replays gateway/write/travel.go 'if at.Outcome.Replays > 0 &&' 'if false &&' ./internal/gateway/write -run OnlyThePostOf
mutant express-strays net/socket/direct.go 'strayBreaks = 4' 'strayBreaks = 0' ./internal/net/socket -run AnswersAsNetHTTP
mutant express-expect net/socket/head.go ' || r.Header["Expect"] != nil' '' ./internal/net/socket -run AnswersAsNetHTTP
mutant express-unguarded api/express.go 'caller, err := s.Guard.checkAgain(c.request, writer, &c.pass)' 'caller, err := access.Unlimited, error(nil)' ./internal/api -run ExpressAnswers
mutant express-unread net/socket/express.go 'f.ended.Wait()' '' ./internal/net/socket -run ParkedSendersLeft
mutant no-heavy-echo net/liveness/narrow.go '256<<10' 'echoBytes' ./internal/sim/overload -run 'AsALinkThins|CarriesOnlyEchoes'
mutant join-patience gateway/write/bundle.go ' && p.isJoined()' ' && false' ./internal/storage/home -run FailsNoOther
