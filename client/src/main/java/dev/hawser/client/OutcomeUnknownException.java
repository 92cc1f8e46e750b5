package dev.hawser.client;

import dev.hawser.api.Reply;

/**
 * The write may have been saved, or may yet be. Send the same events again to find out: their ids make that safe.
 */
public final class OutcomeUnknownException extends HawserException {
    OutcomeUnknownException(Reply.Failure failure) {
        super(failure);
    }
}
