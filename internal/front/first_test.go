package front

import (
	"strings"
	"testing"

	"github.com/google/uuid"
)

func TestAForwardedFirstAttemptIsLetInOnceWhateverItsTokensAge(t *testing.T) {
	c := newRig(t, Config{}).dial()
	c.send(encode("CLIENT", "TICKET"))
	ticket, err := c.Replies.Read()
	must(t, err)
	var tokens [4]uuid.UUID
	for i := range tokens {
		tokens[i] = uuid.Must(uuid.NewV7())
	}
	for i, test := range []struct {
		order []byte
		token uuid.UUID
		want  string
	}{
		{nil, tokens[1], "1"},
		{tokens[2][:], tokens[0], "2"},
		{tokens[2][:], tokens[0], "UNCERTAIN FIRST"},
		{nil, tokens[1], "UNCERTAIN FIRST"},
		{tokens[3][:15], tokens[3], "UNCERTAIN FIRST"},
		{nil, tokens[3], "3"},
	} {
		c.send(encode("FIRST", ticket.Text+string(test.order), "ONCE", "k", test.token.String(), "INCR", "k"))
		if got := c.reply(); !strings.HasPrefix(got, test.want) {
			t.Errorf("attempt %d got %s, want %s", i, got, test.want)
		}
	}
}
