package main

import (
	"testing"

	"github.com/harrowgate/tappet/internal/net/security"
)

func TestAUserKeepsWhatTheFlagsLeaveOut(t *testing.T) {
	const limited = "read-write ~crm:* &crm:* patience=3s"
	for _, c := range []struct {
		before, role string
		grant        grant
		want         string
	}{
		{limited, "read-write", grant{}, limited},
		{limited, "read-only", grant{patience: "default"}, "read-only ~crm:* &crm:*"},
		{limited, "read-write", grant{keys: []string{"hr:*"}}, "read-write ~hr:* patience=3s"},
		{limited, "read-write", grant{keys: []string{"*"}, channels: []string{"*"}}, "read-write patience=3s"},
		{limited, "admin", grant{}, "admin patience=3s"},
		{"monitor", "read-only", grant{keys: []string{"*"}, channels: []string{"*"}}, "read-only"},
		{"", "read-only", grant{}, "read-only"},
	} {
		before, _ := security.ParseRights(c.before)
		if got, err := c.grant.rights(c.role, before); err != nil || got.String() != c.want {
			t.Errorf("%+v gave %v, %v", c, got, err)
		}
	}
}

// B3081
func TestAUserWhoseLimitsAreGoneDoesNotGetEverything(t *testing.T) {
	for _, role := range []string{"admin", "monitor", "backup"} {
		before, _ := security.ParseRights(role)
		if got, err := (grant{}).rights("read-write", before); err == nil {
			t.Errorf("a user who was %s has become %v", role, got)
		}
	}
}
