package link

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// An end keeps the frames that it sends, until they are delivered.
type end struct {
	*Link
	frames [][]byte
	got    []consensus.Message
	now    time.Duration
}

func (e *end) Now() time.Duration             { return e.now }
func (*end) AppendHeader(frame []byte) []byte { return frame }

type outlet struct{ *end }

func (o outlet) Send(frame []byte) { o.frames = append(o.frames, bytes.Clone(frame)) }

func newEnd() *end {
	e := &end{}
	e.Link = New(outlet{e})
	return e
}

func (e *end) deliver(t *testing.T, to *end) {
	e.flush(e.now)
	for _, frame := range e.frames {
		d := wire.NewDecoder(frame)
		head := DecodeHead(&d)
		to.Hear(head, len(frame), 0, 0, true)
		for d = wire.NewDecoder(slices.Concat(to.Assemble(head), d.Rest())); d.More(); {
			var m consensus.Message
			if err := m.Decode(&d); err != nil {
				t.Fatal(err)
			}
			to.got = append(to.got, m)
		}
	}
	e.frames = nil
}

// drain returns all that the other end gets.
func (e *end) drain(t *testing.T) []consensus.Message {
	other := newEnd()
	for range 100 {
		e.deliver(t, other)
		other.Greet()
		other.deliver(t, e)
	}
	return other.got
}

func entry(group placement.GroupID, after uint64, size int) *consensus.Message {
	return &consensus.Message{Kind: consensus.Append, Group: group, Term: 1, Index: after, Entries: []*pb.Entry{{Data: bytes.Repeat([]byte{7}, size)}}}
}

func TestOnlyAWindowIsSentUntilItIsAcknowledged(t *testing.T) {
	e := newEnd()
	e.Send(entry(1, 0, 1<<20))
	for round := range uint64(10_000) {
		e.Send(&consensus.Message{Kind: consensus.ConfirmReply, Term: 1, Index: round})
		e.flush(0)
	}
	if e.flying() > 3*slackBytes || len(e.letters) != 1 {
		t.Fatalf("%d bytes are in flight, and %d letters wait", e.flying(), len(e.letters))
	}
	got := e.drain(t)
	if last := got[len(got)-2:]; last[0].Index != 9999 || !bytes.Equal(last[1].Entries[0].Data, entry(1, 0, 1<<20).Entries[0].Data) {
		t.Errorf("the last to come were %v and %v", &last[0], &last[1])
	}
}

func TestVotesAndOtherGroupsPassALargeEntryButItsOwnGroupDoesNot(t *testing.T) {
	e := newEnd()
	e.Send(entry(1, 0, 1<<20))
	e.flush(0)
	e.Send(entry(1, 1, 10))
	e.Send(entry(2, 0, 10))
	e.Send(&consensus.Message{Kind: consensus.Vote, Group: 3, Term: 1})
	var order [][2]uint64
	for _, m := range e.drain(t) {
		order = append(order, [2]uint64{uint64(m.Group), m.Index})
	}
	if !slices.Equal(order, [][2]uint64{{3, 0}, {2, 0}, {1, 0}, {1, 1}}) {
		t.Errorf("groups and indexes came in the order %v", order)
	}
}

func TestWhatWaitsIsTakenBackWhenItIsOfNoUse(t *testing.T) {
	for name, tc := range map[string]struct {
		then func(*end)
		want []uint64 // the indexes that the appends follow
	}{
		"a probe is repeated":  {func(e *end) { e.Send(entry(1, 5, 100_000)) }, []uint64{5}},
		"the leader goes back": {func(e *end) { e.Send(entry(1, 2, 10)) }, []uint64{2}},
		"the peer has it":      {func(e *end) { e.Acknowledged(&consensus.Message{Group: 1, Term: 1, Index: 6}) }, nil},
		"it has those before":  {func(e *end) { e.Acknowledged(&consensus.Message{Group: 1, Term: 1, Index: 5}) }, []uint64{5}},
		"the leader has gone":  {func(e *end) { e.Deposed(1) }, nil},
		"a piece is lost":      {func(e *end) { e.frames = slices.Delete(e.frames, 1, 2) }, nil},
		"a piece comes twice":  {func(e *end) { e.frames = append(e.frames, e.frames[1]) }, []uint64{5}},
	} {
		e := newEnd()
		e.Send(entry(1, 5, 100_000))
		e.flush(0)
		tc.then(e)
		var got []uint64
		for _, m := range e.drain(t) {
			got = append(got, m.Index)
		}
		if !slices.Equal(got, tc.want) {
			t.Errorf("%s: %v came", name, got)
		}
	}
}

func TestPiecesOfTwoAppendsAreNeverJoined(t *testing.T) {
	var a Assembler
	a.Assemble(Head{piece: piece{group: 1, id: 1, size: 2, data: []byte("a")}})
	if got := a.Assemble(Head{piece: piece{group: 1, id: 2, offset: 1, size: 2, data: []byte("b")}}); got != nil {
		t.Errorf("it made %q", got)
	}
	for range arrivalTicks + 1 {
		a.expire()
	}
	if len(a.arriving) > 0 {
		t.Error("it waits for ever")
	}
}

// The other end may share no group with this one, by its own map, and then sends no greetings.
func TestAGreetingOpensAWindowThatWasLost(t *testing.T) {
	e, other := newEnd(), newEnd()
	for group := range placement.GroupID(300) {
		e.Send(&consensus.Message{Kind: consensus.Ask, Group: group})
	}
	e.flush(0)
	e.frames = nil
	for ; e.now < 2*time.Second; e.now += 100 * time.Millisecond {
		e.Greet()
		e.deliver(t, other)
		other.deliver(t, e)
	}
	if len(e.letters) > 0 {
		t.Errorf("%d letters still wait", len(e.letters))
	}
}

// The answers would pass every queue on the way back, however thin that is.
func TestOnlyAFewFramesOfAWindowAskForAnAnswer(t *testing.T) {
	e, asked := newEnd(), 0
	for round := range uint64(100) {
		e.Send(&consensus.Message{Kind: consensus.Confirm, Term: 1, Index: round})
		e.flush(0)
	}
	for _, frame := range e.frames {
		if d := wire.NewDecoder(frame); DecodeHead(&d).receipt.pressed {
			asked++
		}
	}
	if asked == 0 || asked > 4 {
		t.Errorf("%d of %d frames asked", asked, len(e.frames))
	}
}

func TestAFullLinkIsTakenForALongerOneOnlyAtTheSecondTrip(t *testing.T) {
	const trip = 400 * time.Millisecond
	link := timing{trip: trip, baseline: 20 * time.Millisecond, full: true, doubts: true}
	if link.time(0, true, time.Second); !link.full || link.baseline == trip {
		t.Errorf("after one trip: %+v", link)
	}
	if link.time(0, true, time.Second+trip); link.full || link.baseline != trip {
		t.Errorf("after two: %+v", link)
	}
}

// A peer's header decides what a trip and a transit seem to be.
func FuzzHear(f *testing.F) {
	f.Add([]byte{0, 0, 3, 0}, int64(1<<62), int64(0), int64(0))
	f.Add([]byte{0, 0, 0, 0}, int64(time.Second), int64(math.MinInt64), int64(math.MaxInt64-queueTime+1))
	f.Add([]byte{0, 100, 15, 1, 7, 1, 1, 0, 1}, int64(time.Second), int64(1), int64(2))
	f.Fuzz(func(t *testing.T, frame []byte, trip, transit, next int64) {
		e, d := newEnd(), wire.NewDecoder(frame)
		head := DecodeHead(&d)
		for _, transit := range []int64{transit, next, transit} {
			e.Send(entry(1, 0, 10_000))
			e.flush(e.now)
			e.Hear(head, len(frame), time.Duration(max(0, trip)), time.Duration(transit), true)
			if e.Assemble(head); e.horizon() < queueTime || e.Rate() < 0 {
				t.Fatalf("its horizon is %v, and its rate %d", e.horizon(), e.Rate())
			}
			e.now += time.Second
		}
	})
}
