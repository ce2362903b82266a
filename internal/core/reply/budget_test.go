package reply

import "testing"

type purse int

func (p *purse) Spend(bytes int) bool {
	if int(*p) < bytes {
		return false
	}
	*p -= purse(bytes)
	return true
}

// A connection's replies may take twice BytesMax.
func TestTheLongestLegalReplyFitsTheBudgetOfAConnection(t *testing.T) {
	v := Values{Budget: new(purse(2 * BytesMax))}
	for range 2_000_000 {
		v.Array(2)
		v.Bulk([]byte("member1"))
		v.Bulk([]byte("1"))
	}
	if v.Withheld || v.TooLarge() {
		t.Errorf("only %d items fit", v.Len())
	}
}
