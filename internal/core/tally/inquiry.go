package tally

import (
	"slices"
	"time"
)

// An Inquiry gathers the words that a batch needs which has been put off.
type Inquiry struct {
	// Rivals have yet to vouch. Each is to be asked, and its word heard.
	Rivals []Contender

	within     time.Duration
	isFollowed bool
	isAlone    bool // It has waited for long enough for input behind it.
}

// NewInquiry takes the time that the batch has left, which does not bind one whose client waits out trouble.
// It also takes whether input has come behind the batch's first write.
func NewInquiry(rivals []Contender, left time.Duration, waitsOut, isFollowed bool) *Inquiry {
	if waitsOut {
		left = WordWithin
	}
	return &Inquiry{Rivals: rivals, within: min(left, WordWithin), isFollowed: isFollowed}
}

// Within returns how long the inquiry will have lasted at most, when the rivals that are asked now have been heard.
func (q *Inquiry) Within() time.Duration {
	if !q.isFollowed && !q.isAlone {
		return min(q.within, AloneAfter)
	}
	return q.within
}

// Hear takes how long the inquiry has lasted, and the words of all the Rivals in order.
// It reports whether those that are left are to be asked again, after AskEvery.
func (q *Inquiry) Hear(lasted time.Duration, words []Word) (asksAgain bool) {
	var left []Contender
	isHopeless := false
	for i, word := range words {
		if word != Vouches {
			left = append(left, q.Rivals[i])
			isHopeless = isHopeless || word == Never && (q.isFollowed || !q.Rivals[i].HasOnlyPieces)
		}
	}
	q.Rivals, q.isAlone = left, !q.isFollowed && lasted >= AloneAfter
	return !q.Clears(q.isFollowed) && !isHopeless && lasted+AskEvery < q.within
}

// Clears is for when it is over, and takes whether input has come behind the batch's first write by now.
// It reports whether the batch may run. Otherwise that is refused, and takes the place of as many writes of the Rivals.
func (q *Inquiry) Clears(isFollowed bool) bool {
	return len(q.Rivals) == 0 || q.isAlone && !isFollowed && !slices.ContainsFunc(q.Rivals, func(c Contender) bool { return !c.HasOnlyPieces })
}
