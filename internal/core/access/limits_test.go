package access

import (
	"strings"
	"testing"
)

func TestAPrefixIsAllowedOnlyIfEveryKeyWithItIs(t *testing.T) {
	for _, c := range []struct {
		pattern, prefix string
		want            bool
	}{
		{"crm:*", "crm:", true}, {"crm:*", "crm:seat:", true}, {"*:crm:*", "a:crm:", true}, {`crm\\*`, `crm\`, true},
		{"crm:*", "crm", false}, {"crm:*", "", false}, {"crm:?", "crm:a", false}, {"*:a", "crm:a", false},
		{`crm:\*`, "crm:*", false}, {"crm:[*", "crm:*", false}, {"crm:[*]", "crm:*", false},
	} {
		l, err := NewLimits([]string{c.pattern}, nil)
		if err != nil || l.AllowsPrefix([]byte(c.prefix)) != c.want {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestPatterns(t *testing.T) {
	for _, bad := range []string{"", "a b", "a\n", "a\u00a0b", "\ufeffa", "\xff", strings.Repeat("a", 257)} {
		if _, err := NewLimits([]string{bad}, nil); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
	if l, err := NewLimits([]string{"a", "*"}, []string{"*"}); l != nil || err != nil {
		t.Errorf("patterns that allow everything gave %v, %v", l.Words(), err)
	}
	keysOnly, _ := NewLimits([]string{"*"}, nil)
	if !keysOnly.AllowsAllKeys() || keysOnly.AllowsChannel([]byte("a")) || keysOnly.AllowsChannelPattern([]byte("*")) || keysOnly.AllowsAnyChannel() {
		t.Error("a user with no pattern for channels should have none")
	}
}
