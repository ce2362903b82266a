package controller

import "github.com/harrowgate/tappet/internal/core/placement"

// An Assignment gives a value to one of the cluster's settings.
type Assignment struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

func (a Assignment) apply(next *placement.Map) error {
	setting, err := placement.FindSetting(a.Name)
	if err != nil {
		return err
	}
	return setting.Set(next, a.Value)
}
