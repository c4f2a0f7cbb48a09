"""A black-box check of Kestrel's promises, written from the documents alone."""
