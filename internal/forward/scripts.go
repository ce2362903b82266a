package forward

// A leader's replies come in order, so a slow script holds up all that follows it on its connection. Which scripts are slow shows only afterwards.
// So scripts take connections of their own, and a flood is kept to a part of those: neither one script nor one
// client's connection takes another while it has as many as are idle. Those that are left serve everybody else.
type scriptRoutes [scriptsApart]scriptRoute

// A scriptRoute is one such connection to each leader.
type scriptRoute struct {
	batches int // So many are on their way.
	scriptUse
}

// suits ranks routes that are equally busy. A leader holds slow scripts against the connection that brought them, so a caller keeps to its own, or takes a fresh one.
func (r *scriptRoute) suits(use scriptUse) int {
	switch r.session {
	case use.session:
		return 2
	case 0:
		return 1
	}
	return 0
}

// A scriptUse is a script, and the client's connection that sent it. A route has that of the batch which found it idle.
type scriptUse struct {
	kind    scriptKind
	session uint64
}

// A scriptKind counts a script's pipelines as another script than its lone calls, since they hold a connection for many times as long.
type scriptKind struct {
	sha       string
	pipelined bool
}

// take returns the route for a batch, which must be given back.
func (routes *scriptRoutes) take(use scriptUse) int {
	chosen := routes.choose(use)
	if routes[chosen].batches++; routes[chosen].batches == 1 {
		routes[chosen].scriptUse = use
	}
	return chosen
}

func (routes *scriptRoutes) giveBack(route int) { routes[route].batches-- }

func (routes *scriptRoutes) choose(use scriptUse) int {
	var idle, ofScript, ofSession int
	emptiest, emptiestAlike := 0, -1
	for i := range routes {
		r := &routes[i]
		switch {
		case r.batches == 0:
			idle++
		case r.kind.sha == use.kind.sha && r.session == use.session: // A pipeline's calls can leave alone too.
			return i
		case r.kind == use.kind || r.session == use.session:
			if r.kind == use.kind {
				ofScript++
			} else {
				ofSession++
			}
			if emptiestAlike < 0 || r.batches < routes[emptiestAlike].batches {
				emptiestAlike = i
			}
		}
		if best := &routes[emptiest]; r.batches < best.batches || r.batches == best.batches && r.suits(use) > best.suits(use) {
			emptiest = i
		}
	}
	if emptiestAlike >= 0 && max(ofScript, ofSession) >= idle {
		return emptiestAlike
	}
	return emptiest
}
