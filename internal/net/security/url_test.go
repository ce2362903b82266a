package security

import (
	"fmt"
	"strings"
	"testing"
)

func TestAURLIsReadAsMeantOrRefused(t *testing.T) {
	ids := strings.NewReplacer("OURS", "tappet-"+strings.Repeat("a", 26), "THEIRS", "tappet-"+strings.Repeat("b", 26))
	for _, c := range []struct{ user, password, url, want string }{
		{"", "", "redis://app:OURS@db:7001", "app OURS db:7001 false"},
		{"", "", " redis://:OURS@[::1]:7001/0\r\n", " OURS [::1]:7001 false"},
		{"", "", "rediss://ann:OURS.a.b%40c@db/", "ann OURS.a.b@c db:6379 true"},
		{"", "", "redis://:secret@db:1", " secret db:1 false"},
		{"admin", "own", "rediss://app:OURS@db:1", "admin OURS.own db:1 true"},
		{"admin", "OURS.own", "redis://app:OURS.other@db:1", "admin OURS.own db:1 false"},
		{"app", "OURS", "redis://db:1", "app OURS db:1 false"},
		{"app", "OURS", "redis://app:THEIRS@db:1", "two clusters"},
		{"", "", "redis://OURS@db:1", "needs a colon"},
		{"", "", "http://db:8001", "must look like"},
		{"", "", "redis://app:OURS@", "must look like"},
		{"", "", "redis://app:OURS@db:1/3", "no database"},
		{"", "", "redis://app:OURS@db:1?addr=db:2", "or options"},
	} {
		login := Client{Username: c.user, Password: ids.Replace(c.password)}
		addr, err := login.UseURL(ids.Replace(c.url))
		got := fmt.Sprint(login.Username, " ", login.Password, " ", addr, " ", login.TLS != nil)
		if want := ids.Replace(c.want); err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %q, %v", c, got, err)
		}
	}
}
