package security

import "net/http"

// RoleIn returns the role of the user whose password a request has, by HTTP's basic scheme.
func (n *Node) RoleIn(r *http.Request) Role {
	name, password, _ := r.BasicAuth()
	return n.Users().RoleOf(NewLogin(name, password))
}

// IsUser reports whether a request has the password of any user.
func (n *Node) IsUser(r *http.Request) bool { return n.RoleIn(r) != Nobody }

// Challenge turns a request away, and has a browser ask for a password.
func Challenge(w http.ResponseWriter, advice string) {
	w.Header().Set("WWW-Authenticate", `Basic realm="Tappet"`)
	http.Error(w, advice, http.StatusUnauthorized)
}

// RequireUser lets through only users' requests.
func (n *Node) RequireUser(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !n.IsUser(r) {
			Challenge(w, "give the name and password of any of the cluster's users")
			return
		}
		next.ServeHTTP(w, r)
	})
}
