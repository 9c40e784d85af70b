function(check_model name expected)
  add_test(NAME LogModel.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${expected} ${ARGN})
  set_tests_properties(LogModel.${name} PROPERTIES LABELS "model;script" TIMEOUT 600)
endfunction()

check_model(PromisesHoldForTwoRoundsAndOneSeal holds -DROUNDS=2 -DEPOCHS=2)
check_model(PromisesHoldForOneRoundAndTwoSeals holds -DROUNDS=1 -DEPOCHS=3)
# They are among the longest tests, so they start first.
set_tests_properties(LogModel.PromisesHoldForTwoRoundsAndOneSeal LogModel.PromisesHoldForOneRoundAndTwoSeals
                     PROPERTIES COST 60)

# Each rule is needed, and each check can fail.
check_model(TrustingARestartedHolderLosesARound kept_by_the_seal -DBUG_TRUST_A_RESTARTED_HOLDER)
check_model(ReportingBeforeFencingLosesARound kept_by_the_seal -DBUG_REPORT_BEFORE_FENCING)
check_model(ReportingWithWritesInFlightLosesARound kept_by_the_seal -DBUG_REPORT_WITH_WRITES_IN_FLIGHT)
check_model(BelievingAnOlderPlanLosesARound kept_by_the_seal -DBUG_BELIEVE_AN_OLDER_PLAN)
check_model(CommittingCopiedRecordsLosesARound kept_by_the_seal -DBUG_COMMIT_COPIED_RECORDS)
check_model(AcknowledgingOneCopyIsCaught on_two_machines -DBUG_ACKNOWLEDGE_ONE_COPY)
check_model(SkippingTheCopyShowsARoundWithOneCopy on_two_machines -DBUG_SKIP_THE_COPY)
check_model(AppendingAfterARestartGivesARoundTwoValues written_once -DBUG_APPEND_AFTER_RESTART)
check_model(ForgettingWhereTheTailWentLosesARound never_lost -DBUG_FORGET_WHERE_THE_TAIL_WENT)
check_model(TwoBadDisksCanLoseARound never_lost -DBAD_DISKS=2 -DROUNDS=1)
