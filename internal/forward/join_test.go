package forward

import (
	"strings"
	"testing"
	"time"
)

func TestAScriptThatOnlyTheLeaderHasIsNotRun(t *testing.T) {
	r := newRig(t, func(attempt) string { return "+OK\r\n" })
	r.send("EVALSHA "+strings.Repeat("0", 40)+" 1 a", "SET b 1").expect("NOSCRIPT", "OK")
}

func TestATicketIsNotAskedForInTheBatchOfAnEarlierWrite(t *testing.T) {
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, "expire") && strings.Contains(a.commands, "watchticket") {
			return "*2\r\n+joined\r\n+joined\r\n"
		}
		return "+alone\r\n"
	})
	r.send("EXPIRE cart 600", "WATCHTICKET cart").expect("alone", "alone")
}

func TestAnUnknownScriptFailsAloneInItsTransaction(t *testing.T) {
	unknown := strings.Repeat("a", 40)
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, unknown) { // A leader refuses all of a batch that has a token.
			return "-NOSCRIPT No matching script. Please use EVAL.\r\n"
		}
		return "*3\r\n*1\r\n:1\r\n_\r\n+OK\r\n"
	})
	u := r.send("MULTI", "SMISMEMBER {s}eats 1", "EVALSHA "+unknown+" 1 s", "SET s ann", "EXEC")
	u.expect("OK", "QUEUED", "QUEUED", "QUEUED")
	v, err := u.Replies.Read()
	if len(v.Items) != 3 || len(v.Items[0].Items) != 1 || !strings.HasPrefix(v.Items[1].Text, "NOSCRIPT") || v.Items[2].Text != "OK" {
		t.Fatalf("EXEC got %+v, %v", v, err)
	}
}

func TestThePartsOfADividedPipelineSayHowLongTheyHaveWaited(t *testing.T) {
	r := newRig(t, func(a attempt) string {
		switch first, second := strings.Contains(a.commands, "first"), strings.Contains(a.commands, "second"); {
		case first && second:
			return "-ERR send them apart\r\n"
		case first:
			time.Sleep(10 * queuedMin)
			return "+slow\r\n"
		case a.waits:
			return "+late\r\n"
		}
		return "+fresh\r\n"
	})
	r.send("RPUSH q first", "RPUSH q second").expect("slow", "late")
}
