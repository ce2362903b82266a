package spec_test

import "testing"

var effects = model{"effects"}

const (
	pipelined = "Pipelined=true Tokens=0 "
	forwarded = "Forwarded=true Marked=true Tokens=2 Expiry=false "
)

func TestEffects(t *testing.T) {
	t.Parallel()
	for _, size := range []string{"TermMax=2", "Marked=true TermMax=2", pipelined + "TermMax=3", forwarded + "TermMax=1"} {
		t.Run(size, func(t *testing.T) { effects.passes(t, size) })
	}
}

// go test ./spec -v -timeout 0 -large -run LargeEffects
func TestLargeEffects(t *testing.T) {
	if !*large {
		t.Skip("needs -large")
	}
	for _, size := range []string{
		"TermMax=3",
		"Marked=true TermMax=3",
		"Tokens=0 OpMax=3 Expiry=false",
		"OpMax=3 TermMax=1 Expiry=false",
		pipelined + "OpMax=3 TermMax=1",
		forwarded + "TermMax=2",
	} {
		t.Run(size, func(t *testing.T) { effects.passes(t, size) })
	}
}

func TestEffectsNeedEachRule(t *testing.T) {
	t.Parallel()
	const (
		rightEffect = "an effect is what its command would do"
		fresh       = "a reply shows a committed state"
		inOrder     = "nothing passes a request that will be sent again"
	)
	for _, c := range []struct{ rule, size, property string }{
		{"WaitsForWhatItSaw", "Tokens=0", fresh},
		{"WaitsForRound", "Tokens=0", fresh},
		{"WaitsForTime", "Tokens=0", fresh},
		{"ViewsNeverMix", "Tokens=0", fresh},
		{"OverlayEndsWithTerm", "Tokens=0", rightEffect},
		{"InheritsOverlay", "Tokens=0", rightEffect},
		{"NoEarlyRounds", "Tokens=0", fresh},
		{"OnlyItsOwnTerm", "Tokens=0", fresh},
		{"OverlayKeepsLatest", "Tokens=0 OpMax=3 TermMax=1 Expiry=false", rightEffect},
		{"RecordsInOverlay", "TermMax=1", "a write takes effect at most once"},
		{"RepeatWaitsForRecord", "TermMax=1", "an acknowledged write is committed"},
		{"RefusalsAreRecorded", "TermMax=1", "what was refused never takes effect"},
		{"FirstChecksRecord", "Marked=true TermMax=1", "a write takes effect at most once"},
		{"LateFirstIgnored", "Marked=true TermMax=1", "what was refused never takes effect"},
		{"ReadFollowsRefusal", pipelined + "OpMax=3 TermMax=1 Expiry=false", fresh},
		{"BarsWhatFollows", pipelined + "Expiry=false", inOrder},
		{"ReadStaysWithWrite", pipelined + "Expiry=false", inOrder},
		{"OneAtATime", forwarded + "TermMax=1", "in the order asked"},
		{"DoubtSticks", forwarded + "TermMax=1", "what was refused never takes effect"},
		{"GivesUpTogether", forwarded + "TermMax=1", "in the order asked"},
	} {
		t.Run(c.rule, func(t *testing.T) { effects.fails(t, c.size+" "+c.rule+"=false", c.property) })
	}
}
