package security

import "net/http"

// RightsIn returns the rights of the user whose password a request has, by HTTP's basic scheme.
func (n *Node) RightsIn(r *http.Request) Rights {
	name, password, _ := r.BasicAuth()
	return n.Users().RightsOf(NewLogin(name, password))
}

// IsUser reports whether a request has the password of any user.
func (n *Node) IsUser(r *http.Request) bool { return n.RightsIn(r).Role != Nobody }

// Challenge turns a request away, and has a browser ask for a password.
func Challenge(w http.ResponseWriter, advice string) {
	w.Header().Set("WWW-Authenticate", `Basic realm="Tappet"`)
	http.Error(w, advice, http.StatusUnauthorized)
}

// RequireUser lets through only the requests of users who may see the cluster's status.
func (n *Node) RequireUser(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !n.IsUser(r) {
			Challenge(w, "give the name and password of any of the cluster's users")
			return
		}
		if !n.RightsIn(r).SeesStatus() {
			http.Error(w, "these pages name the busiest keys, so they need a monitor, or a user who may read every key", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
