# The simulated fault tests on new seeds

All runs are of `internal/sim/promises`, with `-tags checked` and `SHARDLINE_SEEDS`, on six shared cores. The aim of 200 new seeds for each test was not reached. No run showed lost data or a wrong chart.

## What failed in the sweep of `570ea976`

| Test | Seeds | Verdict |
|---|---|---|
| `ChangesOfLabelThatAreCalledOffUnderFaults`, `TransfersUnderFaults`, `TransfersOfOffloadedPointsUnderFaults` | 20002, 20038; 20011, 20015, 20019, 20027, 20034; 20010, 20023 | [Fixed](../bugs/kept_delete_refused_as_lost.md) |
| `SlicesThatComeBackAtOnceKeepTheirCopies` | 20013, 20017, 20030 | [Fixed](../bugs/offload_change_meets_other_entry.md) |
| `AStalledDiskIsShownUntilItWorks` | 20015, 20033 | [Fixed](../bugs/dead_node_hides_its_stall.md) |
| `TheSlicesWithTheFewestCopiesAreRestoredFirst` | 20003, 20034 | [Fixed](../bugs/restore_follows_the_mover.md) |
| The same | 20028 | Not traced. No slice was left with one copy, so the case was not set up |
| `ABackfillSharesSyncsAndOutlastsAnyOneNode` | 20036, 20039 | [Open, not traced](../bugs/backfill_shares_too_few_syncs.md) |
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
