# The simulated fault tests on new seeds

353 of the 444 tests that take seeds have had 200 new ones. The other 91 are the dearest. They have had from 5 to 164, and need about 20 more core-hours. They include most of those with random faults. No run showed lost data or a wrong chart.

## Seeds 30001 to 30200

These ran with `-tags checked` and `SHARDLINE_SEEDS` on four cores, cheapest test first. Most were of `99d2d296`, and the rest of `8003b8cf` and later. Tests that choose their own seeds are not counted.

| Package | Tests with all 200 | With fewer |
|---|---|---|
| `sim/promises` | 317 | 57 |
| `sim/overload` | 26 | 32 |
| `gateway` | 4 | 0 |
| `replication/control` | 5 | 2 |
| `replication/consensus` | 1 | 0 |

| Test that failed | Seeds | Verdict |
|---|---|---|
| `ARecallThatWaitsForAStoreHoldsUpNoRemoval` | 30153 | [Fixed](../bugs/hung_recall_holds_up_repair.md). All 200 then passed |
| `ABackfillSharesSyncsAndOutlastsAnyOneNode` | Eight | [Fixed](../bugs/backfill_shares_too_few_syncs.md). All 200 then passed |
| `ANodeTakesItsOwnPauseForNoOverload` | 30015 | [Fixed](../bugs/own_pause_called_overload.md). All 200 then passed |
| `ServiceReturnsAfterARestartBesideADeadMachine` | 30038, 30200 | [Fixed](../bugs/long_search_misses_new_leader.md) |
| The same, after that fix | 30054 | The test: it asked a node 19 ms after its start, before it had opened. It now waits for that, within the same 5 s. All 200 then passed |
| `NoWriteFailsWhileALeaderIsStarved` | 30011, 30058, 30186 | The starved node got its lead back, or was found out late. [Fixed](../bugs/pauses_pass_for_distance.md) |
| `LoneNodeBehindTheCutForNoKnownReasonServesNothing` | 30013, 30016 | [The first is fixed, and the second open](../bugs/own_entries_hide_a_lost_cut.md) |
| `AFloodOfWhichNothingIsAnsweredStaysRefused` | 12 of a separate run of 60 | [Open](../bugs/k16_k37_flood_ends_in_timeouts.md), as in 0.6.0 |
| `AChartWithoutTheStoreNamesAllOffloadedRanges` | Ten | The test: the nodes could serve every point without the store, and the charts were exact. The store now fails before the restart that empties the caches. All 200 then passed |
| `NoSliceGoesBeforeTheStateIsCopied` | 30061, 30083 | The test: slices that had died earlier went within a second of the fault. It now lets those go first. Seeds 30055 to 30090 then passed |

### The dearest 91

Each had an equal share of three core-hours at `7ccc4df7`, from seed 30001 on: 4,255 runs in all. **None of these failures is mended**, and only the first has a test with its seed.

| Test that failed | Seeds | What is known |
|---|---|---|
| `AFloodOfWhichNothingIsAnsweredStaysRefused`, `LittleOfAFloodThroughManyGatewaysFailsLate` | At least ten | [Open](../bugs/k16_k37_flood_ends_in_timeouts.md). In three more, a light load had one query refused before the flood, which was not traced |
| `AFloodsFirstWaveHoldsUpNoBystander`, `AFloodUnderManyNamesHoldsUpNoBystander` | 30048 | A bystander's write took 1.9 s, as in an [open bug](../bugs/k24_k26_first_wave.md). Not traced |
| `Floods` | 30005 | An answer took 1.16 s. Not traced |
| `GatewaysShareSyncsAtAHubAndOutlastIt` | 30037, 30038 | 1,860 posts took 953 and 964 syncs, where 930 are allowed. Not traced |
| `ConnectionsThatRecoverOneByOneGiveUpNobody` | 30053 | The test takes it that a leader with a bad link keeps its lead. This one gave way, and was rightly given up 30 s later, while its link was still bad |
| `OverrideThatFinishesAnotherSucceeds` | 30016 | The test: no kill made the state that it needs |

**Their seeds:** ABacklogBehindATokenCheckIsNoFlood 74, AChangeOfLabelCanBeCalledOff 50, AClusterGrowsWithItsNodesAndFailsNoRequest 30, ACopyThatItsHolderNeverConfirmedIsShort 29, ACrashAtEachStepOfATransferLosesNothing 31, ACrowdThatIgnoresRetryAfterCatchesUp 20, ACrowdThatObeysRetryAfterGetsThrough 23, AFleetCatchesUpOnBusyNodesWhateverTheSeed 20, AFleetCatchesUpOnNodesThatOthersKeepBusy 20, AFleetThatAPausePutBehindIsNotRefused 21, AFloodLeavesTheUsualWritesTheirRate 101, AFloodOfSmallWritesOnSlowSyncsIsStoredOrRefused 55, AFloodOfWhichNothingIsAnsweredStaysRefused 48, AFloodOnSlowSyncsIsStillRefused 60, AFloodThatCannotBeJoinedIsRefusedOnSlowSyncs 62, AFloodUnderManyNamesHoldsUpNoBystander 95, AFloodsFirstWaveHoldsUpNoBystander 93, ALargeClusterRecoversFromAnOutageOfAllItsNodes 23, ALoneDiskThatWasWronglyBelievedIsGivenUp 34, AMoveWaitsWhileItsTakersClocksWouldExpirePoints 32, ANewcomerIsDeadOnlyAfterASilenceOfItsOwn 50, ANodeAtFaultIsGivenUpOnTime 48, ANodeThatIsToldToStopLeadsNothing 34, ANodeWithAThinLinkDoesNotLeadAgain 26, AQuietNodeWhoseDiskIsSlowIsNotStuck 62, AQuietNodeWhoseDiskStallsIsGivenUp 101, ARebootMovesNoSlice 29, ARestoreGoesOnPastASliceThatHasNoCopy 14, AReturningZoneIsReadyOnlyOnceAllIsSpread 37, AStallOfALargeClusterIsNotTheEndOfABurst 46, AStallOfAllDisksGivesUpNobody 55, AStalledDiskHoldsUpNoRemoval 102, AStandbyShowsOneWholeBackup 12, AStoreInTroubleHoldsUpNoLiveWriteAndNoRecentChart 8, AWedgedLeaderGetsNoWriteRefused 126, AnAuditFindsAReplicaThatDiffers 43, AnHeirOnAnOldDiskFindsItsSlices 60, AnHeirOnAnOldDiskWaitsForTheNodesThatMayHaveItsState 47, AnHeirThatWasAwayFindsItsSlices 61, AnHeirThatWasAwayInAnUpgradeFindsItsSlices 54, AnHeirsOldDiskNeverServes 77, AnOldLoneDiskCatchesUpThroughItsSeeds 64, AnOldLoneDiskNeverServes 69, AnOverrideKeepsATransferThatNoTopologyHas 53, BackgroundWorkOfALargeClusterFindsTheControlLeader 12, CellsFollowAClusterThatGrowsAndShrinks 74, ChangesOfLabelThatAreCalledOffUnderFaults 27, ChartsThatPiledUpInAPauseAreAnswered 23, ConnectionsThatRecoverOneByOneGiveUpNobody 62, CopiesGoWhileMoreSlicesKeepBeingOffloaded 58, DerivedSeriesUnderFaults 97, EveryCommandAgainstEveryFaultOfAnObject 8, EveryJobOutlastsEveryChangeOfMembers 5, FilesPlacedInABandAreReadAndSpread 51, Floods 5, GatewaysCopyTheLabelsOfAllGroupsFromAScout 19, GatewaysShareSyncsAtAHubAndOutlastIt 89, InterruptedOverrideIsFinished 58, LateMessagesAreNoOutage 14, LevelsAndRefreshesFollowReplacements 77, LittleOfAFloodThroughManyGatewaysFailsLate 69, LoneNodeThatIsKilledAsItLeapsGoesOn 11, LosingAZoneFailsNoRequest 15, LostMajorityWakesInAnOverride 71, LostNodeWakesInAnOverride 70, NoNodeOfACellKeepsASeriesThatSkipsWindows 69, NoReignBeginsInTheMiddleOfAnOverride 73, NodesAreReadyAfterAnOverrideFromAnOldDisk 41, OffloadingUnderFaults 13, OldCopiesOfTwoRemovedNodesStartTogether 58, OneOutageInASplitStopsNothing 11, OneOutageStopsNothing 11, OneOutageStopsNothingOnColdFiles 10, OverrideSparesGroupsThatHaveAMajority 86, OverrideThatFinishesAnotherSucceeds 38, OverridesThatOverlap 54, ReopenedClusterServesAtOnce 60, ReplacementsUnderFaults 23, SlowLinksAreNoOverload 65, SlowSyncsAreNoOverloadAtManyGateways 124, SplitsUnderFaults 14, TextUnderFaults 5, TheSlicesOfANodeThatStaysAwayAreRebuilt 107, TheSlicesWithTheFewestCopiesAreRestoredFirst 15, TheStatusNamesAnObjectThatIsDamagedUntilItIsMendedOrDead 55, TransfersOfOffloadedPointsUnderFaults 9, TransfersUnderFaults 8, TwiceThatFloodOfSmallWritesIsRefused 30, UnevenSlowLinksAreNoOverload 43, UnsealedPointsWaitForNoDisk 39, WritesBeginOverUnevenLinks 80

The sections below are of earlier runs of `sim/promises`, on six shared cores.

## What failed in the sweep of `570ea976`

| Test | Seeds | Verdict |
|---|---|---|
| `ChangesOfLabelThatAreCalledOffUnderFaults`, `TransfersUnderFaults`, `TransfersOfOffloadedPointsUnderFaults` | 20002, 20038; 20011, 20015, 20019, 20027, 20034; 20010, 20023 | [Fixed](../bugs/kept_delete_refused_as_lost.md) |
| `SlicesThatComeBackAtOnceKeepTheirCopies` | 20013, 20017, 20030 | [Fixed](../bugs/offload_change_meets_other_entry.md) |
| `AStalledDiskIsShownUntilItWorks` | 20015, 20033 | [Fixed](../bugs/dead_node_hides_its_stall.md) |
| `TheSlicesWithTheFewestCopiesAreRestoredFirst` | 20003, 20034 | [Fixed](../bugs/restore_follows_the_mover.md) |
| The same | 20028 | The test: its two nodes shared only 72 slices, and stand-ins had all of those before the second was emptied. It then takes another second node |
| `ABackfillSharesSyncsAndOutlastsAnyOneNode` | 20036, 20039 | [Fixed](../bugs/backfill_shares_too_few_syncs.md) |
| `AChartWithoutTheStoreNamesAllOffloadedRanges` | 20024 | The test: an M4 chart came without the store, and was exact. Such a chart is now held to the raw points |
| `APartThatIsSentAgainGetsItsReceiptAfterATransfer` | 20021, 20029, 20037 | The test: the transfer outlasted the rig's short life of receipts, which is now 20 s there |
| `FilesPlacedInABandAreReadAndSpread` | 20004, 20029 | The test: the manifest no longer named the node. It now wants each named file, where any one did |
| `NoNodeKeepsASeriesThatSkipsEveryOtherWindow` | 20025, 20035 | The test: it counted surplus copies before they were due to go, and now waits 6 s for those alone |
| `ANodeIsNotReadyOverDamagedSlices`, `LoneNodeRestartsWithoutAJoinerThatNeverCame` | All | The tests: a delay grew with the seed. The second never ended |

Where a test failed on several seeds with one message, not every seed was traced.

Seeds 25 and 50 of `ARestoreGoesOnPastASliceThatHasNoCopy` lose a slice beside which the restore has no other group or window to meet. The test now wants every point of the other groups and windows, where one point did.

## Further runs, of `b377d217`

Only the backfill failed, on 21007, 21031, 21068 and 21073.

| Test | Seeds |
|---|---|
| `TestABackfillSharesSyncsAndOutlastsAnyOneNode` | 21001 to 21100 |
| `TestANodeIsNotReadyOverDamagedSlices` | 20001 to 20038 |
| `TestAPartThatIsSentAgainGetsItsReceiptAfterATransfer` | 20001 to 20200 |
| `TestAStalledDiskIsShownUntilItWorks` | 20001 to 20100 |
| `TestChangesOfLabelThatAreCalledOffUnderFaults/deletes` | 21001 to 21100 |
| `TestFilesPlacedInABandAreReadAndSpread` | 20027 to 20030 |
| `TestFoldsAcrossSplits` | 21001 to 21100 |
| `TestGatewaysShareSyncsAtAHubAndOutlastIt` | 21001 to 21060 |
| `TestLoneNodeRestartsWithoutAJoinerThatNeverCame` | 20001 to 20038 |
| `TestNoNodeKeepsASeriesThatSkipsEveryOtherWindow` | 20001 to 20060 |
| `TestSlicesThatComeBackAtOnceKeepTheirCopies` | 20001 to 20100 |
| `TestTheSlicesWithTheFewestCopiesAreRestoredFirst` | 21001 to 21016 |
| `TestTransfersUnderFaults/deletes` | 21001 to 21200 |

Seeds 22001 and 22002 also passed in the tests below, other than `EveryCommandAgainstEveryFaultOfAnObject`, `EveryJobOutlastsEveryChangeOfMembers` and `ANodeIsNotReadyOverDamagedSlices`, which were not run.

## The seeds of each test in the sweep

**42 seeds, 20001 to 20042 (269):** ABackfillSharesSyncsAndOutlastsAnyOneNode, ABackupOfOffloadedPointsNeedsNoOtherStoreAndItsClusterTouchesNone, ABackupThatTheStoreLacksPartOfIsNotListed, ABulkWriteOutlastsARestoreThatBeginsBesideIt, AChangeIsRefusedIfAnotherCameAfterItsPreview, AChangeOfLabelCanBeCalledOff, AChangeOfRetentionSucceedsOnlyOnceItHolds, AChartWithoutTheStoreNamesAllOffloadedRanges, AChildHasItsFilesWhenItsParentNoLongerDoes, AChildIsRestoredOnADiskThatNeverKnewIt, AChildKeepsTheObjectsThatItsParentHasDropped, AChildOnAnOldDiskWaitsForItsPeers, AChildOutlastsOneOutageAfterAnother, AClaimWhoseHeirNeverComesIsReplaced, ACloneThatWasPausedAsksAgain, AClusterGivesUpItsPointsOnlyForAWholeBackup, AClusterGrowsWithItsNodesAndFailsNoRequest, AClusterThatIsOverwrittenForgetsItsOwnDeletes, ACopyNeverCapturesAMemberThatWasLeftBehind, ACopyStandsInForALostStoreOnlyByOrderAndShowsWhatItLacks, ACopyThatItsHolderNeverConfirmedIsShort, ACopyThatStartsSlowlyTakesNoPlaceInTheOriginal, ACopyWithTheOriginalsSeedsStaysApart, ACoverThatOvertakesAClaimLeavesNoHeir, ACrashAtAnyStepOfOffloadingLosesNothing, ACrashAtEachStepOfATransferLosesNothing, ADeadNodesReplacementIsNotReadyBeforeItHasTheSlices, ADeleteAcrossASplitCountsEachPointOnce, ADeleteThatARenameDidNotWaitForSaysSo, ADeleteThatARenamePassedBetweenItsTriesSaysSo, ADeleteThatAnOverrideLostIsNotReportedAsDone, ADeleteThatWasRunningStopsAtAStandbysFence, ADeleteWaitsForAStepOfARename, ADryRunCountsEachPointOnceDuringTransfers, AFirstOrderThatAPromotionHasOvertakenIsRefused, AFormerStoreThatIsGoneBlocksNoTakeOver, AFullJoinerHoldsUpNoOther, AFullNodeDropsItsSurplus, AFullNodeHoldsUpOnlyItsOwnCopies, AFullOffloadStoreIsFreedUnlessACopyOfTheClusterSpeaks, AGatewayRecallsTheErasuresFromBeforeItsRestart, AGroupGoesOnAfterManyReigns, AGroupWaitsForALongReplacementInAnother, AGroupWaitsForTheOnlyCopyOfAConfirmedWrite, AJobMakesUpForItsLostCopiesBeforeItIsLogged, AJoinedPartWhoseGroupSplitsFailsNoSenderThatWaits, AJoinerIsNotReadyBeforeItHasTheSlices, AKilledRestoreHoldsUpNoPrune, ALargeFarmIsDividedAmongGroups, ALateCopyOfARenameUndoesNoDelete, ALateErasureOfARenameIsRefused, ALeaderThatWedgesInAMoveIsReplaced, ALoneDiskThatWasWronglyBelievedIsGivenUp, ALoneNodeAdmitsOnlyItsSeeds, ALoneNodeGoesOnFromAnOldDisk, ALoneNodeTakesNoTimeFromAnOutdatedNote, ALongReplacementOutlastsAnyOtherNode, ALostFileHoldsUpNoRemoval, ALostOrNewNodeCopiesNoOffloadedPoint, AMemberThatCanNoLongerBeCalledIsGivenUp, AMemberThatWasLeftBehindFollowsItsNewSeeds, AMoveThatIsCalledOffLeavesNothingInTheOtherStore, ANewRuleBesideASlowClockAndASilentNodeOpensNoExpiredTime, ANewRuleTakesAllThatWasDueWhenItWasSet, ANodeBecomesReadyWhileUploadsHang, ANodeThatFallsBehindIsNotReady, ANodeThatIsStartingMayBeAskedForOffloadedPoints, ANodeThatIsToldToStopLeadsNothing, ANodeThatWasAloneDoesNotStartWithoutSeeds, ANodeThatWasAwayIsNotReadyAtOnce, APartThatIsSentAgainGetsItsReceiptAfterATransfer, APinnedSnapshotOutlastsTransfers, APreviewBesideASlowClockAndASilentNodeCountsAll, APreviewCountsWhatAChangeDeletes, APreviewFailsSoonWithoutTheControlGroup, APromotionAsIsHasTheIDsOfTheBackupThatItKeepsAPartOf, APromotionHasItsBackupsIDsOfDeletesOrSaysSo, APromotionNamesTheBackupOfASourceThatWasPutBack, APromotionNamesTheBackupsOfASourcesSuccessor, APromotionTakesTheNewestBackupThatIsWhole, APruneSparesTheBackupOfAReadOnlyRestore, APruneSparesTheBackupOfARestoreThatWaitsForANode, APurgeThatWaitsForAStoreHoldsUpNoRecentOne, AQuietNodeWhoseDiskIsSlowIsNotStuck, AQuietNodeWhoseDiskStallsIsGivenUp, AReadyNodeHasSyncedItsSlices, ARebootCopiesNoSliceThatAwaitsAMerge, ARebootMovesNoSlice, ARecheckMendsEveryUploadOfAFile, ARefusedPruneOrRestoreChangesNothing, ARefusedTakeOverLeavesTheStoreAsItWas, AReignGoesRoundAPartnerWhoseDiskHasFilled, ARemovalWaitsForAReplacementThatAnotherLeaderBegan, ARemovalWaitsForTheJobsOfALeaderThatIsNotUpgraded, ARenewedSnapshotOutlivesItsTime, ARepairGoesRoundAShortHolder, AReplacementOutlastsItsSendersSilence, AReplacementWhoseGatewayDiedHoldsUpNoStart, AReplacementWhoseSenderHasLeftErasesNothing, ARestartForgetsNoDamage, ARestartReadsNoSlice, ARestoreBringsBackTheNeighboursOfALostSlice, ARestoreGoesOnPastASliceThatHasNoCopy, ARestoreGoesOnPastAnObjectThatCannotBeRead, ARestoreGoesOnWithoutAStalledDisk, ARestoreKeepsNoWriteOutWhileNodesCanGoBack, ARestoreOutlastsDeletes, ARestoreTakesOverTheBackupsMapAndItsFiles, ARestoreThatAPruneOvertakesSaysSo, ARestoreThatHasEndedWritesNoMore, ARestoreThatIsRunAgainBringsBackWhatWasDeletedInBetween, ARestoreThatSucceedsEndsTheRunsBesideIt, ARestoreThatWasRunningWritesNothingIntoAStandby, ARestoreWhoseMapIsCalledOffWritesEveryPointAnew, ARestoreWhoseNodeDiedUndoesNoDelete, ARestoreWithoutRoomForItsBoardsChangesNothing, ARestoredClusterKnowsItsDeletes, ARestoredClusterKnowsItsSpentIDs, ARestoredClusterKnowsTheDeletesFromBeforeClaims, AReturningZoneIsReadyOnlyOnceAllIsSpread, ARoundOutlastsAChangeOfTheControlLeader, ARoundTowardsAnotherClusterCanBeCalledOff, ARuleThatBeganOnASlowLoneClockHoldsAfterAReset, ARuleThatTimedOutDoesNotOutliveItsUndoing, ARuleWhoseNodePausedDoesNotOutliveItsUndoing, ASealCostsTheGridNoRound, ASealGoesRoundTwoShortHolders, ASlowHeirIsNotDeposed, AStallOfAllDisksGivesUpNobody, AStalledDiskHoldsUpNoRemoval, AStalledDiskIsShownUntilItWorks, AStandbyGoesBackOnlyWhenItIsToldTo, AStandbyGoesBySnapshotsAndNotByClocks, AStandbyGoesByTheTimeOfItsNewSource, AStandbyKeepsNoIDsOfDeletesFromABackupThatItPassedOver, AStandbyOutlastsARoundThatCannotEnd, AStandbyReadsABucketsRuleAsItsSourceDoes, AStandbyRegainsWhatAnOverrideLost, AStandbySettlesOnlyOnceRevokedTokensWorkNowhere, AStandbyShowsOneWholeBackup, AStandbyThatIsSentBackForgetsLaterDeletes, AStateHoldsOnBesideStringsOfOneCode, AStepOfARenameWaitsForADelete, AStoreInTroubleHoldsUpNoLiveWriteAndNoRecentChart, AStoreThatIsDownHasNoDamagedObject, AStoreThatIsNotMountedTakesNoSlice, AStoreThatSomeNodeDoesNotShareIsRefused, AStoreThatSpoilsUploadsIsNotBelieved, AStoreThatWasLeftIsNotNeededByAnHeir, AStoreWhoseWritesHangIsRestoredFrom, AStrangersSliceIsReplaced, ATokenAmongMingledPointsMovesNone, ATokenFromBeforeASealMovesNoRawPoints, ATokenFromBeforeASealSeesKeptAndFetchedRunsOnce, ATransferKeepsTheTypesOfSeries, ATransferWhoseEndAnOverrideLostIsFinished, AWalledJoinerHoldsUpNoRepair, AWedgedLeaderIsReplacedAndShown, AWriteThatAReignHasLostIsNeverConfirmed, AWriteWhoseSenderLeftOutlivesAnEarlierLeadersDeleteOfOtherPoints, AWriteWhoseSenderLeftUndoesNoDeleteOfAnEarlierLeader, AcceptingALostLogEndDeletesNoOlderPoint, AlmanacsUnderFaults, AnEarlierErasureDropsNoPostWhileAClusterComesBack, AnEarlierOverrideFailsNoReadWhenTransfersBegin, AnEarlierVersionRestoresAllThatIsAskedOrNothing, AnErasureKeepsOutJustTheEarlierPostsThatItNames, AnErrorNamesOnlyTheNodesThatAreStillDown, AnExportOutlastsTheOffloadingOfItsPoints, AnHeirIsReadyWithoutASliceThatTheOverrideLost, AnHeirOnAnOldDiskFindsItsSlices, AnHeirOnAnOldDiskWaitsForTheNodesThatMayHaveItsState, AnHeirThatMissedThePromotionCanBePromoted, AnHeirThatRestartsGoesOnOnceItIsToldAgain, AnHeirThatWasAwayFindsItsSlices, AnHeirThatWasAwayInAnUpgradeFindsItsSlices, AnHeirWithAFastClockExpiresNothing, AnHeirsOldDiskNeverServes, AnInterruptedDeleteVisitsEachDeviceOnceAcrossTransfers, AnObjectOutlastsItsPointsByTheDelayWhateverTheClocksSay, AnObjectThatCannotBeReadIsNamedAndReplaced, AnOldCopyAtTheSameAddressesDeletesNothing, AnOldDeleteDropsNoWriteWhoseSenderLeft, AnOldHeirOfAGiverShowsNoDeviceAfterItsTransfer, AnOldHeirOfATakerKeepsTheHistoryOfItsDevices, AnOldLoneDiskCatchesUpThroughItsSeeds, AnOldLoneDiskNeverServes, AnOldLoneDiskWaitsForEverySeed, AnOrderThatAPromotionHasOvertakenIsRefused, AnOrderThatIsCutOffLeavesNoStandbyThatTakesWrites, AnOutageOfReadsIsNoDamage, AnOverriddenMajorityStopsOnceItReachesTheHeir, AnOverrideAtEachStepOfATransferLosesNoDevice, AnOverrideFromADiskOlderThanTheOffloadLosesNoOffloadedPoint, AnOverrideKeepsATransferThatNoTopologyHas, AnOverridesHeirConfirmsNothingAlone, AnUpgradeExpiresNothingUntilThatIsConfirmed, Backups, BackupsAroundTheOffloadStoreGoOnButNoneBegin, BackupsThatNoListingShowsAreFoundAndSpared, CellsFollowAClusterThatGrowsAndShrinks, ChangesOfLabelThatAreCalledOffUnderFaults, ClosedTimesOutlastLeadersAndEndWithAReset, CopiesGoWhileMoreSlicesKeepBeingOffloaded, Deletes, DeletesFailNoWriteBesideACutLink, DeletesThatWaitForAStoreHoldUpNoSealAndNoRecentDelete, DerivedSeriesUnderFaults, DevicesMoveOnlyOnceTheDisksCanTakeTheirCopies, DevicesOfManyFieldsKeepEveryPromise, DevicesOfManyFieldsKeepEveryPromiseOfDeletes, DisksAreEvenedOutUnderFaults, DisksThatAreNearlyFull, DivergedReplicaKeepsItsGroupsFiles, ErrorsNameEveryRangeOfThreeNodesThatAreDown, EveryCommandAgainstEveryFaultOfAnObject, EveryJobOutlastsEveryChangeOfMembers, EveryKindOfQueryAtATokenOutlastsASeal, FilesPlacedInABandAreReadAndSpread, FirstNodeGivesUpAnUnreadableLogOnceItsPeersAnswer, FirstNodeIsRebuiltFromALogThatEndsWhenItWasAlone, FirstNodeKeepsAnUnreadableLogBesideADeadJoiner, FoldsAcrossSplits, GatewaysShareSyncsAtAHubAndOutlastIt, GreenMeansThreeVoters, Grid, GroupBehindTheCutServesNothing, HeirRestartsJustAfterAnOverride, HoldersAreReadyWithoutASliceOfARestartedGroup, HubsKeepThePromisesUnderFaults, InterruptedOverrideIsFinished, JoinedPostsKeepTheirOwnOutcomesThroughAnyOneNodesFailure, KeptLines, LevelsAndRefreshesFollowReplacements, LoneNodeBehindTheCutForNoKnownReasonServesNothing, LoneNodeGoesOnAfterTheLossOfItsLogsEndIsAccepted, LoneNodeGoesOnWithoutAJoinerThatDied, LoneNodeThatIsKilledAsItLeapsGoesOn, LoneNodeThatMissesASliceKeepsThoseThatItDoesNotKnow, LoneNodeWithNoLogRefusesToStart, LongChartsNeedNoStoreEvenAfterADiskIsLost, LosingAZoneFailsNoRequest, LostJoinerThatCannotBeAskedBack, LostJoinerThatTheHeirNeverKnewWakes, LostJoinerWakesRightAfterTheOverride, LostMajorityWakesInAnOverride, LostNodeWakesInAnOverride, MembersMoveAndAreReplacedUnderFaults, MovingToACopyOfTheStoreBringsWhatTheCopyLacks, NeitherACopyOfAClusterNorItsOriginalDeletesWhatTheOtherNeeds, NoChildStartsFromASplitThatMayBeLost, NoDeviceMovesWhileANodeWouldLeaveItsErasuresBehind, NoFileIsDeletedForAnEntryThatMayBeLost, NoNodeJoinsASiteThatItsFounderCannotSave, NoNodeKeepsASeriesThatSkipsEveryOtherWindow, NoNodeOfACellKeepsASeriesThatSkipsWindows, NoPromotionSpoilsAWholeBackupBeforeItHasTriedToKeepIt, NoReignBeginsInTheMiddleOfAnOverride, NoReignCountsOnADiskWithoutSpaceForIt, NoSliceGoesBeforeTheStateIsCopied, NoSliceIsGivenUpThatANodeMayHave, NoSliceWaitsWithOneCopy, NoTypeIsLoggedUntilEveryNodeKnowsTypes, NodeThatCannotBeCalledIsNotReady, NodeThatGoesBackTooLateAppliesNothing, NodeThatKnowsNoMemberIsFound, NodesAreReadyAfterAnOverrideFromAnOldDisk, NodesMoveInTurnThoughTheirSeedsAreNeverUpdated, NodesThatAllStopDoNotWaitForEachOther

**38 seeds, 20001 to 20038 (76):** NodesThatStopTogetherDropNobody, ObjectsThatFailForAWhileAreNotDamaged, OfAWriteAndAnOrderToFollowOnlyOneSucceeds, OffloadingUnderFaults, OldClonesTakeNoPlacesWhileTheClusterIsDown, OldCopiesOfTwoRemovedNodesStartTogether, OneFastClockOutdatesNoBackup, OneOutageInASplitStopsNothing, OneOutageStopsNothing, OneOutageStopsNothingOnColdFiles, OnlyABackupNeedsSpaceInItsStore, OnlyBufferedPostsThatAreOnTimeWaitForATick, OverrideAfterALostMajority, OverrideChoosesTheReplicaThatHasTheCut, OverrideInASplit, OverrideNeverKeepsAnOldCut, OverrideSparesGroupsThatHaveAMajority, OverrideThatFinishesAnotherSucceeds, OverridesThatOverlap, OverridesUnderFaults, PostsOnATickOutlastAnyOneNode, QueriesFailUntilARestoreIsWholeOrAbandoned, ReadsThatHangHoldNoPromotionUpForLong, ReadyNodeHasItsSlices, RecoveryUnderFaults, Refreshes, RemovalEndsOnSlowDisks, RemovalInAnOlderClusterAsksTheDisks, RemovalOfAHolderOfALostSliceEnds, RemovalOfANodeThatDiedInAMoveEnds, RemovalOfANodeThatDiedInASplitEnds, RemovalThatWasTakenBackVouchesForNoCopy, RemovalWaitsForASilentNodesCopy, RemovalWaitsForEveryHolder, ReplacementsUnderFaults, ReplicaThatKnowsNoMemberIsFoundWithoutALeader, ReplicasDateTheirErasuresAcrossARestart, RerunOfAnOverrideTakesBackTheNodesThatAnswer, RetentionCannotBeChangedDuringARestore, SeriesAreNotDefinedByAnEntryThatMayBeLost, ServiceReturnsAfterAPowerCutWithoutOneMachine, ServiceReturnsAfterARestartBesideADeadMachine, SharedHoldersKeepThePromisesUnderFaults, SideFilesThatWaitForAStoreHoldUpNoRecentOne, Simulation, SlicesThatComeBackAtOnceKeepTheirCopies, SlowMoveKeepsItsCopies, SplitsUnderFaults, StatusNamesTheDeadNodesWhenTheControlGroupIsDown, StepsThatNoLeaderAndNoGatewayKnowsHoldUpNoStart, StrayFilesAreFoundAgain, TextUnderFaults, TheFullIndexOfACellRefusesNoSeriesForGood, TheLastCopyWaitsForNoDeadNode, TheLastSoundCopyIsKept, TheNewestOfOverlappingBackupsHasTheLatestSnapshot, TheObjectsOfALongUploadStay, TheOnlyHolderOfSlicesIsNotReadyUntilTheyAreCopied, TheReplicasOfALeaderThatIsGoneKnowWhenItErased, TheSlicesOfANodeThatStaysAwayAreRebuilt, TheSlicesWithTheFewestCopiesAreRestoredFirst, TheStatusCountsAMovedDeviceOnce, TheStatusNamesALostObjectThatNobodyHasRead, TheStatusNamesALostObjectThatOnlyAChildNeeds, TheStatusNamesAnObjectThatIsDamagedUntilItIsMendedOrDead, ThreeNodesSurviveARestartOnceADeadVoterIsDropped, ThreeNodesWaitAfterAPowerCutThatKillsOne, Tiers, TransfersOfOffloadedPointsUnderFaults, TransfersUnderFaults, TurningOnALabelFailsNoRequest, TwoHoldersAreReadyWithoutASliceThatTheOverrideLost, TwoStringsOfOneCodeMoveWithTheirDevice, UntilTheUpgradeIsCompleteAStandbyLeavesNoNewFieldInTheTopology, VersionRisesOnlyWhenAllAreReadyForIt, WritesGoOnIfANodeFailsWhileItKeepsThemOut

**10 seeds, 20001 to 20010 (1):** ANodeIsNotReadyOverDamagedSlices
