package budget

import "testing"

func TestAPartShowsItselfInSteps(t *testing.T) {
	var account Account
	own, other := account.NewPart(), account.NewPart()
	for _, step := range []int{1000, -1000} {
		for range 2000 {
			own.Add(Buffers, step)
			held := own.Held()[Buffers]
			if own.Total(Buffers) != held || max(held-other.Total(Buffers), other.Total(Buffers)-held) > StepBytes {
				t.Fatalf("it holds %d, and counts %d; another loop counts %d", held, own.Total(Buffers), other.Total(Buffers))
			}
		}
		if own.Show(); other.Total(Buffers) != own.Held()[Buffers] {
			t.Errorf("once shown, its %d bytes count as %d", own.Held()[Buffers], other.Total(Buffers))
		}
	}
}

func TestAnAddressIsSureOfAnEvenPartAndIsWokenToGiveWay(t *testing.T) {
	var process Process
	woken := false
	greedy, late := process.NewAddress(func() { woken = true }), process.NewAddress(func() { t.Error("the late one is woken") })
	ofGreedy, ofLate := greedy.NewPart(), late.NewPart()
	ofGreedy.Add(Buffers, BufferBytes)
	if late.WakeOverfull(); woken || late.Limits().Buffers != BufferBytes/2 {
		t.Errorf("the first is woken for nothing, or the other may have %d bytes", late.Limits().Buffers)
	}
	ofLate.Add(Buffers, BufferBytes/4)
	if late.WakeOverfull(); !woken || greedy.Limits().Buffers != BufferBytes*3/4 {
		t.Errorf("the first sleeps on, or may keep %d bytes", greedy.Limits().Buffers)
	}
	greedy.WakeOverfull()
}
