package standby

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// These functions say what an operator's order makes of a site. The result counts only if the site has not changed meanwhile,
// and an order that has been carried out already changes nothing. The stewards do all the rest.

// Paired is for a cluster that is given a standby.
func Paired(primary, standby Speaker) (placement.Site, error) {
	s := primary.Site
	switch {
	case primary.Cluster == standby.Cluster:
		return s, errors.New("a cluster cannot be its own standby")
	case !s.Leads():
		return s, fmt.Errorf("the first cluster is not a primary, but %s; name the site that serves first", describe(&s))
	case s.Other == standby.Cluster:
		s.Addrs = standby.Addrs
		return s, nil
	case s.Other != "":
		return s, fmt.Errorf("the primary already has the standby %s; if that is gone for good, run 'tappet standby stop' first", s.Other)
	}
	s.Role, s.Turn, s.Name, s.Other, s.Addrs = placement.Primary, s.Turn+1, cmp.Or(s.Name, primary.Cluster), standby.Cluster, standby.Addrs
	s.Dropped = s.Dropped.Without(standby.Cluster)
	return s, nil
}

func describe(s *placement.Site) string {
	switch s.Role {
	case placement.Standby:
		return "the standby of " + s.Other
	case placement.Fenced:
		return "fenced, since " + s.Other + " has taken its place"
	case placement.Alone:
		return "a cluster of its own"
	}
	return "the primary of " + s.Other
}

// Following is for a cluster that is to be the standby of one that is Paired with it. With erases, it gives up all that it has.
func Following(standby, primary Speaker, erases bool) (placement.Site, error) {
	s, p := standby.Site, primary.Site
	follows := s.Role == placement.Standby && s.Other == primary.Cluster && s.Era == p.Era
	switch {
	case follows && !erases:
		s.Addrs = primary.Addrs
		return s, nil
	case s.Role == placement.Fenced && s.Name == p.Name && !erases:
		return s, errors.New("the second cluster is fenced, and may have writes that the primary lacks; use 'tappet standby rejoin'")
	case s.Turn != 0 && (s.Name != p.Name || s.Leads() || s.Era > p.Era || !erases):
		return s, fmt.Errorf("the second cluster is %s; found a new one with 'tappet init'", describe(&s))
	}
	return placement.Site{
		Role: placement.Standby, Turn: s.Turn + 1, Era: p.Era, Name: p.Name, Other: primary.Cluster, Addrs: primary.Addrs, Dropped: p.Dropped, Erases: erases,
	}, nil
}

// Yielding is for a primary that is to change places with its standby.
func Yielding(s placement.Site) placement.Site {
	s.Role, s.Turn = placement.Yielding, s.Turn+1
	return s
}

// CalledOff undoes that.
func CalledOff(s placement.Site) placement.Site {
	s.Role, s.Turn, s.Final = placement.Primary, s.Turn+1, 0
	return s
}

// Unpaired is for a primary that is to have no standby. Its new era fences the standby, unless that is promoted before it hears.
func Unpaired(s placement.Site) (placement.Site, error) {
	switch s.Role {
	case placement.Alone:
		return s, nil
	case placement.Primary:
		s.Dropped = s.Dropped.With(s.Contact())
		s.Role, s.Turn, s.Era, s.Other, s.Addrs = placement.Alone, s.Turn+1, s.Era+1, "", ""
		return s, nil
	case placement.Yielding:
		return s, errors.New("a switch is under way; try again in a few seconds")
	}
	return s, fmt.Errorf("this cluster is %s; name the primary", describe(&s))
}

// Promoted is for a standby whose primary is lost.
func Promoted(s placement.Site, why placement.Promotion) (placement.Site, error) {
	if s.Role != placement.Standby {
		return s, fmt.Errorf("this cluster is not a standby, but %s", describe(&s))
	}
	if s.Promotion != placement.OnWord {
		s.Promotion = why
	}
	return s, nil
}
