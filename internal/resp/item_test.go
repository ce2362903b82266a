package resp

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/reply"
)

func TestItemsInBothVersions(t *testing.T) {
	for _, c := range []struct {
		kind         reply.Kind
		text, v2, v3 string
	}{
		{reply.Null, "", "$-1", "_"},
		{reply.NullArray, "", "*-1", "_"},
		{reply.Int, "", ":1", ":1"},
		{reply.Bool, "", ":1", "#t"},
		{reply.Array, "", "*1", "*1"},
		{reply.Set, "", "*1", "~1"},
		{reply.Map, "", "*2", "%1"},
		{reply.Status, "a\r\n+b", "+a  +b", "+a  +b"},
		{reply.Error, "ERR\nno", "-ERR no", "-ERR no"},
		{reply.Bulk, "a\r\n", "$3\r\na\r\n", "$3\r\na\r\n"},
		{reply.Double, "1.5", "$3\r\n1.5", ",1.5"},
		{reply.BigNumber, "12", "$2\r\n12", "(12"},
		{reply.Verbatim, "txt:a", "$1\r\na", "=5\r\ntxt:a"},
	} {
		for version, want := range map[Version]string{V2: c.v2, V3: c.v3} {
			if got := version.AppendItem(nil, reply.Item{Kind: c.kind, Int: 1, Bytes: []byte(c.text)}); string(got) != want+"\r\n" {
				t.Errorf("in RESP%d it is %q, not %q", version, got, want)
			}
		}
	}
}
