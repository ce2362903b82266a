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
