package dispatch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	commands "github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestALongReplyToAWriteIsAcknowledged(t *testing.T) {
	if shortReplyBytesMax != kv.RecordBytesMax {
		t.Errorf("a record holds %d bytes", kv.RecordBytesMax)
	}
	f := startFake(t, 1, func(_ int, sent string) string {
		if strings.Contains(sent, "long") {
			return fmt.Sprintf("$5000\r\n%s", strings.Repeat("j", 5000))
		}
		return "+OK"
	})
	c := f.dial(t, Options{PendingMax: 1})
	for _, b := range []*resp.Batch{
		{Commands: []byte("short"), Writes: true},
		{Commands: []byte("long read")},
		{Commands: []byte("long, with the caller's token"), Writes: true, Token: uuid.Must(uuid.NewV7())},
		{Commands: []byte("long"), Writes: true},
		{Commands: []byte("next"), Writes: true},
	} {
		if r := c.Await(t.Context(), &Call{Batch: b, Caller: 1}); r.Outcome != Done {
			t.Fatalf("%s: %v", b.Commands, r.Err)
		}
	}
	for end := time.Now().Add(time.Minute); len(f.commands()) < 6 && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	var tokens, receipts []string
	for _, sent := range f.commands() {
		if _, token, is := strings.Cut(sent, commands.Received); is {
			receipts = append(receipts, uuid.UUID([]byte(token[1:])).String())
		} else if strings.HasSuffix(sent, "long") {
			tokens = append(tokens, sent)
		}
	}
	if len(receipts) != 1 || len(tokens) != 1 || !strings.Contains(tokens[0], receipts[0]) {
		t.Errorf("the receipts are %q, after %q", receipts, tokens)
	}
}
