package check_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/check/internal/confirm"
	"github.com/harrowgate/tappet/history"
)

type opList []history.Op

func (l opList) Len() int             { return len(l) }
func (l opList) Op(i int) *history.Op { return &l[i] }

// The search only ever makes claims that are true, so false ones are tried here.
func TestTheSecondSearchConfirmsExactlyTheTrueClaims(t *testing.T) {
	eachSeed(t, 10_000, func(seed uint64) (bool, error) {
		ops, initial := randomHistory(seed)
		r := rand.New(rand.NewPCG(seed, 1))
		var claim confirm.Claim
		var lines []int
		share := oneOf(r, 0.4, 0.8, 1)
		for i := range ops {
			if ops[i].Answered() && r.Float64() < share {
				claim.Core, lines = append(claim.Core, i), append(lines, i+1)
			}
		}
		if r.IntN(2) == 0 {
			claim.Prices = map[int]int{}
			for i := range ops {
				claim.Prices[i] = r.IntN(4) - 1
			}
		}
		var needed *check.Initial
		if claim.FromStart = r.IntN(2) == 0; claim.FromStart {
			needed = &initial
		}
		if !initial.Any {
			claim.Initial = &initial.Value
		}
		err := confirm.Verify(t.Context(), opList(ops), claim, 1<<30)
		if errors.Is(err, confirm.ErrTooHard) || (err == nil) == coreHasOrder(ops, lines, needed) {
			return false, fmt.Errorf("got %v for lines %v from %+v\n%s", err, lines, needed, dump(ops))
		}
		return err == nil, nil
	})
}

func TestAnInvalidThatIsNotConfirmedIsInconclusive(t *testing.T) {
	// Each read sees its own key written, and the next key not yet.
	const n = 8
	var ops []history.Op
	for i := range n {
		key, next := fmt.Sprint(i), fmt.Sprint((i+1)%n)
		ops = append(ops,
			history.Op{Kind: history.Set, Keys: []string{key}, Values: []string{"x"}, Return: 1, Outcome: history.OK},
			history.Op{Kind: history.Get, Keys: []string{key, next}, Saw: []history.Value{history.Some("x"), {}}, Return: 1, Outcome: history.OK})
	}
	if result, err := check.Ops(t.Context(), ops, unhurried); result.Verdict != check.Invalid {
		t.Errorf("%v\n%s", err, result)
	}
	result, err := check.Ops(t.Context(), ops, check.Options{MemoryBytesMax: 1 << 20})
	if result.Verdict != check.Inconclusive || !strings.Contains(result.String(), "not confirmed") {
		t.Errorf("with too little memory for the second search: %v\n%s", err, result)
	}
}

func TestHistoriesThatOnceGotNoVerdictOrAWrongOne(t *testing.T) {
	for name, want := range map[string]check.Verdict{
		"counters-near-overflow": check.Valid, "five-values-valid": check.Valid, "five-values-invalid": check.Invalid,
		"journeys-after-an-outage": check.Valid,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, err := check.Files(t.Context(), []string{"testdata/" + name + ".jsonl.zst"}, unhurried)
			if result.Verdict != want {
				t.Errorf("%v\n%s", err, result)
			}
		})
	}
}
