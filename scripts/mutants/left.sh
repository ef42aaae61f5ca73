# shellcheck shell=bash
# Writes whose senders have left, and deletes.
mutant left-unread api/write.go 'max(unread, socket' '0 * max(unread, socket' ./internal/e2e -run AnOverdueChunkedWrite
mutant left-unread-express api/express.go 'return max(time.Duration(c.unread' 'return 0 * max(time.Duration(c.unread' ./internal/e2e -run AnOverdueWrite
mutant left-stale-age net/socket/direct.go 'return clock() - d.arrived' 'return d.since - d.arrived' ./internal/net/socket -run AgeCountsAPause
mutant left-read api/write.go ', silence)' ', 0*silence)' ./internal/api -run ReadAtOnce
mutant left-refused storage/home/overtaken.go '|| !sender.Left {' '|| true {' ./internal/storage/home -run LeftUndoes
mutant left-correction storage/home/overtaken.go 'promptAnswer = 30 *' 'promptAnswer = 0 *' ./internal/storage/home -run ACorrectionWhose
mutant left-pipelined net/socket/direct.go '0, d.latestBytes()' '0, d.arrived' ./internal/net/socket -run NotAsOldAsThoseBefore
mutant left-overdraws api/memory.go '&& !l.server.streams.overdraw(l, bytes)' '' ./internal/api -run EachOthersMemory
