package spec_test

import "testing"

var givingBack = model{"giving_back"}

func TestGivingBack(t *testing.T) { givingBack.passes(t, "") }

func TestGivingBackNeedsEachRule(t *testing.T) {
	for rule, broken := range map[string]string{
		"SettlesDoubt": "an item is not lost", "VoidIsRecorded": "an item is not lost", "VoidsFirst": "an item is not taken",
		"WithholdsReply": "an item is never in two places", "PushKeepsToken": "an item is never in two places",
	} {
		t.Run(rule, func(t *testing.T) { givingBack.fails(t, rule+"=false", broken) })
	}
}

var withdrawal = model{"withdrawal"}

func TestWithdrawal(t *testing.T) { withdrawal.passes(t, "") }

func TestWithdrawalNeedsEachRule(t *testing.T) {
	for _, rule := range []string{"CountsRepeats", "FullCountStays", "RefusesRepeats", "NeedsFreshRecord"} {
		t.Run(rule, func(t *testing.T) { withdrawal.fails(t, rule+"=false", "an item is never in two places") })
	}
}
