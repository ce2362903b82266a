package security

import "net/http"

// RequireUser lets through the requests of any user, by HTTP's basic scheme.
func (n *Node) RequireUser(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, password, _ := r.BasicAuth()
		if n.Users().RoleOf(NewLogin(name, password)) == Nobody {
			w.Header().Set("WWW-Authenticate", `Basic realm="Tappet"`)
			http.Error(w, "give the name and password of any of the cluster's users", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	})
}
