# shellcheck shell=bash
# Writes whose senders have left, and deletes.
mutant left-refused storage/home/overtaken.go 'if !sender.Left {' 'if true {' ./internal/storage/home -run LeftUndoes
mutant left-correction storage/home/erasing.go '+shortestDelete' '' ./internal/storage/home -run ACorrectionWhose
mutant left-unread api/write.go 'max(unread, socket' '0 * max(unread, socket' ./internal/e2e -run AnOverdueChunkedWrite
mutant left-unread-express api/express.go 'return max(time.Duration(c.unread' 'return 0 * max(time.Duration(c.unread' ./internal/e2e -run AnOverdueWrite
mutant left-stale-age net/socket/direct.go 'return clock() - d.arrived' 'return d.since - d.arrived' ./internal/net/socket -run AgeCountsAPause
mutant left-tls-close net/socket/pauses.go 'return max(age, now-from)' 'return age' ./internal/e2e -run TLSClosesLater
mutant left-followed net/socket/pauses.go 'if followed {' 'if false && followed {' ./internal/e2e -run AnotherFollowsIt
mutant left-followed-chunked net/socket/left.go 'age = clock() - from' '_ = from' ./internal/e2e -run AnotherFollowsIt
mutant left-read api/write.go ', silence)' ', 0*silence)' ./internal/api -run ReadAtOnce
