package check

import (
	"fmt"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
)

// B842. This takes a fraction of a second. Work that grew with the square of the keys took many minutes.
func TestAWideReadIsMatchedWithItsLineInOnePass(t *testing.T) {
	read := &history.Op{Kind: history.Get, Outcome: history.OK, Saw: make([]history.Value, 200_000)}
	for i := range read.Saw {
		read.Keys = append(read.Keys, fmt.Sprint("seat:", i))
	}
	matched := make(chan bool, 1)
	go func() { matched <- encoder{}.isPartOf(read, read) }()
	select {
	case same := <-matched:
		if !same {
			t.Error("it does not match itself")
		}
	case <-time.After(time.Minute):
		t.Error("it is still being matched")
	}
}
