# shellcheck shell=bash
# A lack of evidence closes no alert, and Alertmanager hears of each close.

in=(./internal/sim/promises -run)

mutant alerts-patience rules/late.go 'rule.Shift(in.Hold, by)' 'in.Hold' "${in[@]}" TestAnAlertWaitsAnHour
mutant alerts-newest rules/alerts.go 'from = min(from, a.newestLate(device))' '_ = from' "${in[@]}" TestAnAlertWaitsAnHour
mutant alerts-outages rules/late.go 'patience(a.horizon, a.outages)' 'patience(a.horizon, nil)' "${in[@]}" TestAnAlertOutlastsTheLoss
mutant alerts-recall rules/recall.go 'last != nil && last.V == 1' 'last != nil && false' "${in[@]}" TestAnAlertOutlastsTheLoss
mutant alerts-expired rules/late.go 'unended = math.MinInt64' '_ = unended' "${in[@]}" TestAnAlertOutlastsAChangeToFields
mutant alerts-value storage/state/lost_value.go 'lost.Value = &value' '' "${in[@]}" TestExpiryEndsNoEpisode
mutant alerts-value-ends rules/lost_values.go 'ends[i] = min(ends[i], t[at])' '' "${in[@]}" TestAlertsAreTheSameWithAndWithout
mutant alerts-goes-on rules/final.go ' || res.mayGoOn(before, p)' '' "${in[@]}" TestAChangedAlertEndsNoEpisode
mutant alerts-expired-start rules/recall.go 'err = r.addExpiredStarts(ctx, results, lasts)' '' "${in[@]}" TestAnAlertThatIsOlderThanRetention
mutant alerts-indexed storage/state/watch_marks.go ' || w.spec.IsCurrent() && w.holdings[d.key].Open' '' "${in[@]}" TestADeadDevicesAlertsOutlast
mutant alerts-old-labels rules/alerts.go 'was.IsOld && now.Open' 'false' "${in[@]}" TestAnAlertKeepsItsLabels
mutant alerts-moved-close rules/notify.go 'homes.Of(e.Device) != g.Group' 'false' "${in[@]}" TestACloseMovesWithItsDevice
mutant alerts-definition rules/silence.go 'cmp.Or(r.Defined, r.Changed)' 'math.MinInt64' "${in[@]}" TestASilenceOutlastsItsDefinition
mutant alerts-intact rules/silence.go 'rule.Shift(from[device], 1)' 'math.MinInt64' "${in[@]}" TestASilenceOutlastsItsDefinition
mutant alerts-orphans rules/episodes.go 'append(slices.Clone(s.of.doubt), s.episode)' 's.of.doubt' "${in[@]}" TestEpisodesFollowTheirPointsWhereNoLoss
mutant alerts-spared storage/state/spared.go 's.markValue(r, value.T)' '' "${in[@]}" TestEpisodesComeBackWithARestored
mutant alerts-rename-waits rules/renamed.go 'a.isRenaming() && a.hasNoPoints' 'false && a.hasNoPoints' "${in[@]}" TestARenameLeavesNoEnd
mutant alerts-rename-leader rules/renamed.go 'marks[i].Span.From++' '_ = i' "${in[@]}" TestAlertsFollowARenameAcross
mutant alerts-restored-silence rules/recall.go 'if len(dead) == 0 {' 'if len(dead) >= 0 {' "${in[@]}" TestARestoreOfADeletedDeadDevice
mutant alerts-stray-end rules/alerts.go 'true, []int64{f.From}' 'true, nil' "${in[@]}" TestARenameLeavesNoEnd
mutant alerts-resumes rules/alerts.go 'case a.resumes(f):' 'case false:' "${in[@]}" TestAnAlertOutlastsAChangeToFields
mutant alerts-unsealed storage/state/spared_orphans.go ' || s.awaitsValue(r)' '' "${in[@]}" TestADeviceThatDiesUnsealed
