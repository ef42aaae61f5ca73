# shellcheck shell=bash
mutant stop-unread net/socket/drain.go 'accepted = !holdBacklog(l.Listener);' 'accepted = true;' ./internal/net/socket -run AStoppingServer
