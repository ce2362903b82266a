package forward

import (
	"strings"
	"testing"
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
