package spec_test

import (
	"maps"
	"testing"
)

// A lendingCase is one of the seven models of lending.md, at one size.
type lendingCase struct{ model, size string }

func TestLending(t *testing.T) {
	cases := []lendingCase{
		{"lending", ""},
		{"lending_waits", "Grows=true Commands=2"},
		{"lending_moves", "Groups=2 Moves=2"},
		{"lending_lives", "TimeMax=3"},
		{"lending_views", "Commands=1 Writes=1"},
		{"lending_views", "Backup=true Commands=1"},
		{"lending_feeds", ""},
		{"lending_convoys", ""},
	}
	if *large {
		cases = append(cases, []lendingCase{
			{"lending", "Terms=3"}, {"lending", "Marked=true Stamps=3"}, {"lending", "Lenders=2 Stamps=1"},
			{"lending_waits", "Grows=true"}, {"lending_moves", ""}, {"lending_lives", ""}, {"lending_views", ""}, {"lending_views", "Backup=true"},
			{"lending_feeds", "Lenders=1"}, {"lending_feeds", "Lenders=3"},
		}...)
	}
	for _, c := range cases {
		t.Run(c.model+" "+c.size, func(t *testing.T) { model{c.model}.passes(t, c.size) })
	}
}

// Each case costs a run of the C compiler, so without -large only one rule of each model is turned off.
func TestLendingNeedsEachRule(t *testing.T) {
	const latest, instant, whole, deadlock = "latest values", "one instant", "all of a command", "no deadlock"
	const later = "a later write comes later"
	cases := map[lendingCase]string{
		{"lending", "ReturnQuotesStamp=false"}:                latest,
		{"lending_waits", "AtHomeToo=false"}:                  deadlock,
		{"lending_moves", "GiveWaitsForLoans=false"}:          latest,
		{"lending_lives", "LivesAsLengths=false"}:             "never ends early",
		{"lending_views", "Backup=true PauseStopsRuns=false"}: whole,
		{"lending_feeds", "LendersEmbargo=false"}:             later,
		{"lending_convoys", "OneEntry=false"}:                 whole,
	}
	if *large {
		maps.Copy(cases, map[lendingCase]string{
			{"lending", "GrantAfterCommit=false"}:                                  latest,
			{"lending", "AbortNamesAttempt=false"}:                                 latest,
			{"lending", "LentKeysWait=false"}:                                      latest,
			{"lending", "LenderNeverTimesOut=false"}:                               latest,
			{"lending", "DoneAfterCommit=false"}:                                   latest,
			{"lending", "DoneIsConfirmed=false"}:                                   latest,
			{"lending", "ForgetAfterAll=false Lenders=2 Attempts=1"}:               latest,
			{"lending", "DeposedStaysSilent=false"}:                                latest,
			{"lending", "AbortAfterFirstCommit=false Terms=3"}:                     latest,
			{"lending", "OlderTermStaysSilent=false"}:                              latest,
			{"lending", "NoGivingUpOnceRun=false"}:                                 latest,
			{"lending", "TokenAgainAtRun=false"}:                                   "token",
			{"lending", "TokenAgainAtRefusal=false"}:                               "a refused token never takes effect",
			{"lending_waits", "YoungerGivesUp=false Commands=2"}:                   deadlock,
			{"lending_waits", "YoungerGivesUp=false HomeLocksToo=true Commands=2"}: deadlock,
			{"lending_waits", "Grows=true SoleHoldsNothing=false"}:                 deadlock,
			{"lending_waits", "JudgedAgain=false"}:                                 deadlock,
			{"lending_moves", "LoanNamesGroup=false"}:                              latest,
			{"lending_moves", "LoanNamesGroup=false OutcomeTravels=true"}:          latest,
			{"lending_moves", "LendChecksOwner=false"}:                             latest,
			{"lending_moves", "RunChecksOwner=false"}:                              latest,
			{"lending_lives", "TimedFromAsking=false"}:                             "never ends early",
			{"lending_lives", "Together=true"}:                                     "vanish together",
			{"lending_lives", "LentKeyStays=false"}:                                "Renew finds its value",
			{"lending_lives", "KeptExpiryStays=false"}:                             "only an extension",
			{"lending_lives", "StepsNameAll=false"}:                                "what has ended is never sold",
			{"lending_views", "ChecksAgain=false"}:                                 instant,
			{"lending_views", "MarksNotValues=false Writes=4 Commands=1"}:          instant,
			{"lending_views", "CheckWaitsForLoan=false"}:                           instant,
			{"lending_views", "CheckNamesTerm=false"}:                              instant,
			{"lending_views", "CheckIsConfirmed=false"}:                            instant,
			{"lending_views", "Backup=true PauseStopsLends=false"}:                 whole,
			{"lending_views", "Backup=true AllDrainFirst=false"}:                   whole,
			{"lending_views", "Backup=true FrozenWhilePaused=false"}:               whole,
			{"lending_feeds", "HomeEmbargoes=false Lenders=1"}:                     later,
			{"lending_feeds", "CoversWhatItRead=false"}:                            later,
			{"lending_feeds", "EmbargoHasNewStamp=false"}:                          "each change appears once",
			{"lending_feeds", "LiftedAfterAll=false"}:                              later,
			{"lending_feeds", "ReplyWaits=false"}:                                  later,
			{"lending_feeds", "RepeatWaits=false"}:                                 later,
			{"lending_feeds", "EarlyReadersWait=false"}:                            later,
			{"lending_feeds", "EmbargoIsLogged=false"}:                             later,
			{"lending_convoys", "RidesOnlyIfCarried=false"}:                        latest,
			{"lending_convoys", "SeesEarlierRiders=false"}:                         latest,
			{"lending_convoys", "BumpedForgets=false"}:                             latest,
			{"lending_convoys", "NoMarkInside=false"}:                              whole,
		})
	}
	for c, property := range cases {
		t.Run(c.model+" "+c.size, func(t *testing.T) { model{c.model}.fails(t, c.size, property) })
	}
}
