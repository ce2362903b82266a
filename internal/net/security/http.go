package security

import "net/http"

// IsUser reports whether a request has the password of any user, by HTTP's basic scheme.
func (n *Node) IsUser(r *http.Request) bool {
	name, password, _ := r.BasicAuth()
	return n.Users().RoleOf(NewLogin(name, password)) != Nobody
}

// RequireUser lets through only users' requests.
func (n *Node) RequireUser(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !n.IsUser(r) {
			w.Header().Set("WWW-Authenticate", `Basic realm="Tappet"`)
			http.Error(w, "give the name and password of any of the cluster's users", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	})
}
