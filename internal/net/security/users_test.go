package security

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

func rightsOf(t *testing.T, text string) Rights {
	rights, err := ParseRights(text)
	must(t, err)
	return rights
}

func loginOf(t *testing.T, s Set, name string) Login {
	c, err := OpenClient(s.LoginDir(name))
	must(t, err)
	return NewLogin(c.Username, c.Password)
}

func usersOf(t *testing.T, s Set) *Users {
	users, err := s.Users()
	must(t, err)
	return users
}

// Release 1.1 reads the words of a line up to the first that begins with #, and wants none or three.
func TestRelease11SeesNoUserWhoseLimitsItCouldNotEnforce(t *testing.T) {
	s, _ := newSet(t)
	for name, text := range map[string]string{
		"crm": "read-write ~crm:* ~#x &crm:* patience=3s", "news": "read-only &news", "cron": "backup", "oncall": "monitor", "jobs": "read-write patience=unlimited",
	} {
		must(t, s.Grant(name, rightsOf(t, text)))
		must(t, s.AddPassword(name))
		if got := usersOf(t, s).RightsOf(loginOf(t, s, name)).String(); got != text {
			t.Errorf("%s is %q, not %q", name, got, text)
		}
	}
	text, err := os.ReadFile(filepath.Join(s.NodeDir(), usersFile))
	must(t, err)
	var seen []string
	for line := range strings.Lines(string(text)) {
		if old, _, _ := strings.Cut(" "+line, " #"); len(strings.Fields(old)) == 3 {
			seen = append(seen, strings.Fields(old)[0])
		} else if old != "" {
			t.Errorf("it would refuse %q, and keep its earlier users", line)
		}
	}
	if want := []string{"admin", "app", "reader", "jobs"}; !slices.Equal(seen, want) {
		t.Errorf("it sees %v", seen)
	}
}

func TestBadLinesOfUsersAreRefused(t *testing.T) {
	hash := " sha256:" + strings.Repeat("0", 64)
	for line, want := range map[string]string{
		"crm read-write" + hash + " ~crm:*":              "begin it with",
		"crm read-write" + hash + " #extended: ~crm:*":   "begin it with",
		"cron backup" + hash:                             "begin it with",
		"#extended: root admin" + hash + " ~crm:*":       "only a read-only or read-write user",
		"#extended: cron backup" + hash + " ~crm:*":      "only a read-only or read-write user",
		"#extended: crm read-write" + hash + " ~":        "a pattern must be",
		"#extended: crm read-write" + hash + " hunter2":  "each word must begin",
		"#extended: crm read-write ~crm:*":               "the hash must be",
		"app read-write" + hash + hash + hash:            "at most two",
		"app read-write" + hash + " patience=hunter2 ~*": "patience must be",
	} {
		if err := new(Users).UnmarshalText([]byte(line)); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q gave %v", line, err)
		}
	}
}

func TestTwoPasswords(t *testing.T) {
	s, _ := newSet(t)
	old := loginOf(t, s, "app")
	if s.DropOldPassword("app") == nil || s.AddPassword("eve") == nil || s.Revise("eve", true, func(Rights) (Rights, error) { return Rights{Role: Admin}, nil }) == nil {
		t.Error("bad input was accepted")
	}
	must(t, s.AddPassword("app"))
	fresh := loginOf(t, s, "app")
	if s.AddPassword("app") == nil || loginOf(t, s, "app") != fresh {
		t.Error("a third password was made")
	}
	both := usersOf(t, s)
	must(t, s.DropOldPassword("app"))
	for _, after := range []*Users{usersOf(t, s), both.With(old, Rights{})} {
		if got := []Role{both.RoleOf(old), both.RoleOf(fresh), after.RoleOf(old), after.RoleOf(fresh)}; !slices.Equal(got, []Role{ReadWrite, ReadWrite, Nobody, ReadWrite}) {
			t.Errorf("the roles are %v", got)
		}
	}
}

func TestTheStatusPageNeedsAMonitorOrEveryKey(t *testing.T) {
	for text, want := range map[string]int{"monitor": 200, "read-only": 200, "read-write ~*": 200, "read-write ~crm:*": 403} {
		n, users := new(Node), new(Users)
		request, answer := httptest.NewRequest("GET", "/", nil), httptest.NewRecorder()
		request.SetBasicAuth("ann", users.Grant("ann", rightsOf(t, text)))
		n.users.Store(users)
		n.RequireUser(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(answer, request)
		if answer.Code != want {
			t.Errorf("%s got %d", text, answer.Code)
		}
	}
}

// B3084
func TestAFileThatIsCutShortIsNeverTakenForAnother(t *testing.T) {
	s, _ := newSet(t)
	must(t, s.Grant("crm", rightsOf(t, "read-write ~*:crm &crm:*")))
	must(t, s.Grant("shop", rightsOf(t, "read-write ~shop:*")))
	whole, text, err := s.readUsers()
	must(t, err)
	for length := range len(text) {
		var cut Users
		if cut.UnmarshalText(text[:length]) == nil && len(cut.byName) > 0 && !reflect.DeepEqual(&cut, whole) {
			t.Fatalf("this is taken for a file of users:\n%s", text[:length])
		}
	}
}

func TestAFileOfAnEarlierReleaseLoadsUnlessALimitedLineIsCut(t *testing.T) {
	hash := " sha256:" + strings.Repeat("0", 64)
	for last, loads := range map[string]bool{
		"app read-write" + hash:                         true,
		"#extended: crm read-write" + hash + " ~crm:*":  true,
		"#extended: cron backup" + hash:                 true,
		"#extended: crm read-write" + hash + "\n":       true,
		"#extended: crm read-write" + hash:              false,
		"#extended: crm read-write" + hash + hash + " ": false,
	} {
		for _, marks := range []string{"", firstLine + "\n" + lastLine + "\n"} { // B3403
			if err := new(Users).UnmarshalText([]byte("admin admin" + hash + "\n" + marks + last)); (err == nil) != loads {
				t.Errorf("a file that ends with %q gives %v", marks+last, err)
			}
		}
	}
}

// B3080
func TestChangesThatOverlapAreAllKept(t *testing.T) {
	s, _ := newSet(t)
	const changes = 8
	var changing errgroup.Group
	for i := range changes {
		changing.Go(func() error { return s.AddUser(fmt.Sprint("u", i), ReadWrite) })
		changing.Go(func() error { return s.Renew(fmt.Sprint("h", i, ".example.com")) })
	}
	must(t, changing.Wait())
	hosts, err := s.hosts()
	must(t, err)
	for i := range changes {
		if usersOf(t, s).RoleOf(loginOf(t, s, fmt.Sprint("u", i))) != ReadWrite || !slices.Contains(hosts, fmt.Sprint("h", i, ".example.com")) {
			t.Errorf("change %d is lost: there are the users %v and the hosts %v", i, usersOf(t, s).Names(), hosts)
		}
	}
}
