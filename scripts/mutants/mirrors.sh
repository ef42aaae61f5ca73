# shellcheck shell=bash
# What a standby copies beside points, and how it gets through an upgrade.
mutant mirror-put storage/state/registry.go 'e.Mirrors != nil &&' 'false &&' ./internal/storage/state -run LateIDsOfAnEarlier
mutant mirror-trace backup/standby_settle.go 'IfNew: old.Key == ""' 'IfNew: false' ./internal/backup -run LateCopyOfANewToken
mutant trail-made-way backup/standby_trail.go 'oldest = timeOfEvent(kept[i])' '' ./internal/backup -run ATrailGetsAll
mutant promotion-doubted backup/standby_follow.go 'case next.Shown.Backup == "":' 'case false:' ./internal/sim/promises -run AnOverrideMeets
mutant promotion-late-doubt model/cluster/standby.go 'sb.Stage == Releasing &&' 'false &&' ./internal/sim/promises -run AnOverrideMeets
mutant promotion-disowns backup/standby_follow.go 'retention.Disown(t)' '' ./internal/sim/promises -run OfAPromotedStandbyGiveWay
