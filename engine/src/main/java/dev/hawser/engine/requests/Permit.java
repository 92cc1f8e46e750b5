package dev.hawser.engine.requests;

import dev.hawser.directory.records.Credential;

/** A request's key, and the credential that it proved at {@code checkedAtVersion} of the directory or later, at the time {@code checkedAt}. */
record Permit(String key, Credential credential, long checkedAtVersion, long checkedAt) {}
