# shellcheck shell=bash
mutant outbox-stated storage/home/recentdeletes.go 'if !known {' 'if !known || len(stated) > 0 {' ./internal/sim/promises -run EarlierLeadersDelete
mutant outbox-stated-heeded storage/home/recentdeletes.go 'list = append(list, recentDelete{req, nil, inheritedAt})' '' ./internal/sim/promises -run EarlierLeadersDelete
mutant stop-unread net/socket/drain.go 'accepted = !holdBacklog(l.Listener);' 'accepted = true;' ./internal/net/socket -run AStoppingServer
