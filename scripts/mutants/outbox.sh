# shellcheck shell=bash
mutant outbox-takes api/departed.go 'case p.unstored != nil:' 'case false:' ./internal/api -run WhateverRefusedIt
mutant outbox-shed api/departed.go 'if p.kept.lost || !p.departed() {' 'if true {' ./internal/api -run WhateverRefusedIt
mutant outbox-withdrawn api/departed.go '!p.Withdraws && p.Left()' 'p.Left()' ./internal/api -run NobodyWillRepeat
mutant outbox-bound gateway/write/outbox.go 'for o.stats.Bytes > o.most {' 'for false {' ./internal/gateway/write -run AFullOutbox
mutant outbox-devices gateway/write/outbox.go 'devices = byDevice(l.parts)' '' ./internal/gateway/write -run OnlyTheDevices
mutant outbox-stated storage/home/recentdeletes.go 'if !known {' 'if !known || len(stated) > 0 {' ./internal/sim/promises -run EarlierLeadersDelete
mutant outbox-stated-heeded storage/home/recentdeletes.go 'list = append(list, recentDelete{req, inheritedAt})' '' ./internal/sim/promises -run EarlierLeadersDelete
mutant stop-unread net/socket/drain.go 'accepted = !holdBacklog(l.Listener);' 'accepted = true;' ./internal/net/socket -run AStoppingServer
