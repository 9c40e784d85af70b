function(check_model name expected)
  add_test(NAME LogModel.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${expected} ${ARGN})
  set_tests_properties(LogModel.${name} PROPERTIES LABELS "model;script" TIMEOUT 600)
endfunction()

set(pair -DK=1 -DW=2 -DN=2)
set(mirror -DK=1 -DW=2 -DN=3)
set(coded -DK=2 -DW=4 -DN=5)
set(small_coded ${coded} -DROUNDS=1 -DSTALE=0)

check_model(PromisesHoldForTwoOfTwo holds ${pair} -DROUNDS=3)
check_model(PromisesHoldForTwoOfThree holds ${mirror})
check_model(PromisesHoldForFiveWholeCopies holds -DK=1 -DW=4 -DN=5 -DROUNDS=1 -DSTALE=0)
check_model(PromisesHoldForFiveShardsAndAStaleReport holds ${coded} -DROUNDS=1 -DSTALE=1)
check_model(PromisesHoldForFiveShardsAndTwoRounds holds ${coded} -DSTALE=0 -DWITNESS_AT_ONCE)
# It is among the longest tests, so it starts first.
set_tests_properties(LogModel.PromisesHoldForFiveShardsAndTwoRounds PROPERTIES COST 1600)

# Each rule is needed, and each check can fail.
check_model(AcknowledgingOneShardEarlyLosesARound never_lost ${pair} -DBUG_ACKNOWLEDGE_ONE_SHARD_EARLY)
check_model(AcknowledgingAfterTheFenceLosesARound kept_by_the_seal ${mirror} -DBUG_ACKNOWLEDGE_AFTER_THE_FENCE)
check_model(AnsweringAfterTheFenceLosesARound kept_by_the_seal ${mirror} -DBUG_ANSWER_AFTER_THE_FENCE)
check_model(BelievingAnOlderPlanLosesARound kept_by_the_seal ${mirror} -DBUG_BELIEVE_AN_OLDER_PLAN)
check_model(TrustingARestartedHeadLosesARound kept_by_the_seal ${mirror} -DBUG_TRUST_A_RESTARTED_HEAD)
check_model(TrustingRestartedMembersLosesARound kept_by_the_seal ${mirror} -DBUG_TRUST_RESTARTED_MEMBERS)
check_model(ExpectingOnlyOneOldDiskLosesARound kept_by_the_seal ${small_coded} -DBUG_EXPECT_ONLY_ONE_OLD_DISK)
check_model(LettingAbsenceTakeTheLastAllowanceLosesARound kept_by_the_seal ${mirror}
            -DBUG_LET_ABSENCE_TAKE_THE_LAST_ALLOWANCE)
check_model(TakingDecayForATornWriteLosesARound kept_by_the_seal ${mirror} -DBUG_TAKE_DECAY_FOR_A_TORN_WRITE)
check_model(HearingNoWitnessesWaitsForEver seal_goes_on ${small_coded} -DBUG_HEAR_NO_WITNESSES)
check_model(CountingRebuiltRecordsInventsALoss never_called_lost ${mirror} -DBUG_COUNT_REBUILT_RECORDS)
check_model(SkippingTheCopyShowsAFragileRound outlasts_faults ${mirror} -DBUG_SKIP_THE_COPY)
check_model(CopyingOnlyOntoLiveMachinesShowsAFragileRound outlasts_faults ${pair} -DBUG_COPY_ONLY_ONTO_LIVE_MACHINES)
check_model(CountingMachinesAndNotShardsShowsAFragileRound outlasts_faults ${small_coded}
            -DBUG_COUNT_MACHINES_AND_NOT_SHARDS)
check_model(CountingAbsenceAsALossLosesARound kept_by_the_seal ${small_coded} -DBUG_COUNT_ABSENCE_AS_A_LOSS)
check_model(SeekingNoWitnessesLosesARound kept_by_the_seal ${small_coded} -DBUG_SEEK_NO_WITNESSES)
