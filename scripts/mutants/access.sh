# shellcheck shell=bash
# What keeps a token within its scope and its life.
mutant scope-selectors gateway/narrow.go 'return narrowed, nil' 'return append(narrowed, selectors...), nil' ./internal/e2e -run OutsideAScope
mutant scope-exact gateway/resolve.go 'return !q.readable.Reads(s, alerts)' 'return len(alerts) < 0' ./internal/e2e -run OutsideAScope
mutant revoke-lease model/registry/lease.go 'Lease + Lease/10' 'Lease / 2' ./internal/api/accounts -run CutOff
mutant copy-digest api/accounts/mirror.go 'got == want' 'got|want != 1' ./internal/api/accounts -run LostHistory
mutant token-audience api/accounts/provider.go 'return a == p.cfg.ClientID ||' 'return true ||' ./internal/api/accounts -run CurrentTokens
mutant registry-full-disk storage/home/registry.go 'err == nil && put.IsByReader()' 'false' ./internal/storage/home -run UseUpTheReserve
mutant registry-reserve storage/home/disk.go ' + r.state.RegistryBytes()' '' ./internal/storage/home -run CheckpointOfTheRegistry
mutant dropped-secret node/server/tokens.go 'strings.Contains(string(file), traceOf(secret))' 'false' ./internal/node/server -run SecretIsRevoked
mutant ticket-digest api/accounts/keyring.go ' || t.digest != k.table.Digest()' '' ./internal/api -run PassEnds
mutant ticket-lease api/accounts/keyring.go '!k.useLease() || t.digest' 't.digest' ./internal/api -run PassEnds
mutant key-age api/accounts/provider_keys.go 'spent >= 1' 'spent >= 100' ./internal/api/accounts -run QuietSpell
mutant keys-outlast-outage api/accounts/provider_keys.go 'f.err != nil && last != nil' 'last != nil && false' ./internal/api/accounts -run OutlastAnOutage
mutant board-leeway model/registry/table.go 'return left < 0' 'return false' ./internal/api/accounts -run OwnersRoom
mutant exposed-admin node/server/config.go 'case len(t.Admin) == 0 || slices' 'case len(t.Admin) != 0 && slices' ./internal/node/server -run UnsafeSettings
mutant exposed-file node/server/credentials.go 'c.checkTokens(t); err != nil' 'c.checkTokens(t); false' ./internal/node/server -run TokenFileOffLoopback
mutant exposed-plain node/server/config.go '&& !c.PlainHTTP' '&& false' ./internal/node/server -run UnsafeSettings
mutant sign-in-guesses api/accounts/provider_keys.go 'p.cfg.authStyle(about.AuthMethods)' 'oauth2.AuthStyleAutoDetect' ./internal/api/accounts -run ItsCodeOnce
mutant sign-in-outage api/accounts/provider_signin.go 'isOutage(refusal.Response.StatusCode), ' '' ./internal/api/accounts -run FailedProvider
mutant userinfo-unasked api/accounts/provider_signin.go 'if who.noClaim {' 'if false {' ./internal/api/accounts -run UserInfo
mutant userinfo-subject api/accounts/provider_userinfo.go 'claims["sub"] != subject' 'false' ./internal/api/accounts -run UserInfo
mutant no-caller model/access/access.go 'return nil, ErrNoCaller' 'return Unlimited, nil' ./internal/gateway -run WithNoCaller
mutant member-snapshot gateway/snapshot.go 'q.member.ChangedSince(s.member)' 'false' ./internal/e2e -run MembersSnapshot
mutant member-streams api/guard.go '!wholly || access.Covers(now, then)' '!wholly || len(then) > 0' ./internal/e2e -run MembersOpenStreams
