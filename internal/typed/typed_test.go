package typed_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/typed"
	"github.com/harrowgate/tappet/internal/typed/address"
)

// expect takes pairs of what was typed and what it is read as. After a "!" comes a part of the refusal.
func expect(t *testing.T, read func(string) (string, error), cases map[string]string) {
	t.Helper()
	for text, want := range cases {
		got, err := read(text)
		cause, refused := strings.CutPrefix(want, "!")
		if refused != (err != nil) || refused && !strings.Contains(err.Error(), cause) || !refused && got != want {
			t.Errorf("%q gave %q, %v; want %q", text, got, err, want)
		}
	}
}

func TestLabel(t *testing.T) {
	expect(t, typed.Label, map[string]string{
		"a ": "a", "a\r": "a", "\ufeffa": "a", "a\u00a0": "a", "a\u200b": "a", `"a"`: "a", "'a' ": "a", "“a”": "a",
		"": "", "Zürich 1": "Zürich 1", "rack#4": "rack#4", "[::1]:9001": "[::1]:9001",
		"a # the first": "!comment", "a\t# the first": "!U+0009", "eu\u00a0west": "!U+00A0", "Z\xfcrich": "!unreadable",
	})
}

func TestAddresses(t *testing.T) {
	expect(t, address.HostPort, map[string]string{
		" a:9001\r": "a:9001", `"a.example.com.:09001"`: "a.example.com.:9001", ":0": ":0", "[::1]:1": "[::1]:1", "my_db-1:1": "my_db-1:1",
		"[fe80::1%eth0]:1": "[fe80::1%eth0]:1", "3f2a:1": "3f2a:1",
		"": "!no port", "a": "!no port", "::1:9001": "!no port", "a:": "!not a number", "a:70011": "!65535", "a:-1": "!not a number", "a:9001/": "!not a number",
		"7001": "!neither", "10.0.0:1": "!neither", "10.0.0.256:1": "!neither", "$HOST:1": "!neither", "a..b:1": "!neither",
		"redis://a:1": "!URL", "a:1,b:1": "!comma", "a:1 # first": "!comment", "a:1;b:1": "!colons",
	})
	expect(t, address.HostOrPort, map[string]string{"a": "a", ":17001": ":17001", "[::1]": "::1", "a:0": "!port 0"})
	expect(t, address.Host, map[string]string{"[::1]": "::1", "::1": "::1", "127.0.0.1 ": "127.0.0.1", "a:7001": "!no port"})
}

func TestList(t *testing.T) {
	if got := typed.List(`"a:1, b:1" c:1,,` + "\r"); !slices.Equal(got, []string{"a:1", "b:1", "c:1"}) {
		t.Errorf("got %q", got)
	}
}
