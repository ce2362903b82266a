package forward

import (
	"crypto/sha1"
	"fmt"
	"strings"
	"testing"
)

func TestATransactionDescribesTheForwardersScripts(t *testing.T) {
	leaders, own := strings.Repeat("a", 40), fmt.Sprintf("%x", sha1.Sum([]byte("return")))
	r := newRig(t, func(attempt) string { return "*3\r\n*2\r\n:1\r\n:0\r\n$6\r\nsource\r\n:7\r\n" })
	u := r.send("SCRIPT LOAD return", "MULTI", "SCRIPT EXISTS "+leaders+" "+own, "SCRIPT SHOW "+leaders, "INCR k", "EXEC")
	u.expect(own, "OK", "QUEUED", "QUEUED", "QUEUED")
	v, err := u.Replies.Read()
	if len(v.Items) != 3 || len(v.Items[0].Items) != 2 {
		t.Fatalf("EXEC got %+v, %v", v, err)
	}
	if exists := v.Items[0].Items; exists[0].Int != 0 || exists[1].Int != 1 || !strings.HasPrefix(v.Items[1].Text, "NOSCRIPT") || v.Items[2].Int != 7 {
		t.Fatalf("EXEC got %+v", v)
	}
}

func TestATransactionShowsAScriptThatOnlyItsForwarderHas(t *testing.T) {
	own := fmt.Sprintf("%x", sha1.Sum([]byte("return")))
	u := newRig(t, func(attempt) string { return "*2\r\n_\r\n*1\r\n:0\r\n" }).send("SCRIPT LOAD return", "MULTI", "GET k", "SCRIPT SHOW "+own, "EXEC")
	u.expect(own, "OK", "QUEUED", "QUEUED")
	if v, err := u.Replies.Read(); len(v.Items) != 2 || v.Items[1].Text != "return" {
		t.Fatalf("EXEC got %+v, %v", v, err)
	}
}

func TestAnUnknownScriptFailsAloneInATransactionWithNoKeys(t *testing.T) {
	unknown := strings.Repeat("0", 40)
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, unknown) {
			return "-NOSCRIPT No matching script.\r\n"
		}
		return "*2\r\n:0\r\n_\r\n"
	})
	for _, other := range []string{"PUBLISH a 1", "EVAL return 0", "EVAL return(redis.call('incr','k')) 0"} {
		u := r.send("MULTI", other, "EVALSHA "+unknown+" 0", "EXEC")
		u.expect("OK", "QUEUED", "QUEUED")
		if v, err := u.Replies.Read(); len(v.Items) != 2 || !strings.HasPrefix(v.Items[1].Text, "NOSCRIPT") {
			t.Errorf("with %s, EXEC got %+v, %v", other, v, err)
		}
	}
}

func TestAScriptDoesNotExistBeforeItsTransactionLoadsIt(t *testing.T) {
	exists := fmt.Sprintf("SCRIPT EXISTS %x", sha1.Sum([]byte("return")))
	u := newRig(t, func(attempt) string { return silence }).send("MULTI", exists, "SCRIPT LOAD return", exists, "EXEC")
	u.expect("OK", "QUEUED", "QUEUED", "QUEUED")
	if v, err := u.Replies.Read(); len(v.Items) != 3 || v.Items[0].Items[0].Int != 0 || v.Items[2].Items[0].Int != 1 {
		t.Fatalf("EXEC got %+v, %v", v, err)
	}
}
