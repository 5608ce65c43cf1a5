package order

// Terms returns what belongs to the revision that an order shows.
func (o *Order) Terms() *Terms {
	return &Terms{Spec: o.Spec, Deadline: o.Deadline, SubmittedBy: o.SubmittedBy, Dependency: o.Dependency}
}

// ShowTerms edits an order, so that it shows another of its revisions, and nothing of the one that it showed. Only a cancellation is of the whole key.
func (o *Order) ShowTerms(t *Terms) {
	o.Spec, o.Deadline, o.SubmittedBy, o.Dependency, o.LastCheck = t.Spec, t.Deadline, t.SubmittedBy, t.Dependency, nil
	if o.Failure != nil && o.Failure.Reason != Cancelled {
		o.Failure = nil
	}
}

// NewestSpec returns the last revision that was saved.
func (o *Order) NewestSpec() *Spec {
	if o.Revised != nil {
		return o.Revised.Spec
	}
	return o.Spec
}
