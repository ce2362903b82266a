package node

import (
	"net/http"
	"net/http/pprof"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/net/security"
)

const (
	profilesPath      = "/debug/pprof/"
	profileSecondsMax = 60
)

// profiles serves Go's profiles, to an admin alone. It leaves out traces, which would have to be held in memory whole.
func (s site) profiles(w http.ResponseWriter, r *http.Request) {
	seconds, _ := strconv.ParseInt(r.FormValue("seconds"), 10, 64)
	switch {
	case !s.mayProfile(r):
		security.Challenge(w, "give the name and password of an admin")
	case seconds > profileSecondsMax:
		http.Error(w, "a profile may last at most 60 seconds", http.StatusBadRequest)
	case r.URL.Path == profilesPath+"profile":
		pprof.Profile(w, r)
	default:
		pprof.Index(w, r)
	}
}

// mayProfile asks for a password even on loopback, if the node has credentials. Without them, anyone is an admin.
func (s site) mayProfile(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, profilesPath) && (s.admins == nil || s.admins.RightsIn(r).Role == security.Admin)
}
