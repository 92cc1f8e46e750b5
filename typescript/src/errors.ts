/** The codes of the HTTP API, and the client's own `bad_settings` and `closed`. A newer cluster may send others. */
export type ErrorCode =
  | 'bad_request'
  | 'bad_token'
  | 'unauthenticated'
  | 'forbidden'
  | 'frozen'
  | 'not_found'
  | 'version_conflict'
  | 'id_conflict'
  | 'lost_in_restore'
  | 'erased'
  | 'held'
  | 'skipped'
  | 'too_large'
  | 'overloaded'
  | 'unavailable'
  | 'behind'
  | 'disk_full'
  | 'outcome_unknown'
  | 'bad_settings'
  | 'closed'
  | (string & {});

const RETRYABLE = new Set(['overloaded', 'unavailable', 'behind', 'disk_full', 'outcome_unknown']);

/** A call failed. It wrote nothing, unless this is an {@link OutcomeUnknownError}. */
export class HawserError extends Error {
  override name = 'HawserError';

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: { cause: unknown },
  ) {
    super(message, options);
  }

  /** Whether the same call may succeed later. */
  get retryable(): boolean {
    return this.code === 'skipped' ? isRetryable(this.cause) : RETRYABLE.has(this.code);
  }
}

/** The write may have been saved, or may yet be. Append the same events again to find out. */
export class OutcomeUnknownError extends HawserError {
  override name = 'OutcomeUnknownError';

  constructor(cause: unknown) {
    super('outcome_unknown', `the write may or may not have been saved: ${messageOf(cause)}`, { cause });
  }
}

/** The stream or position was not at the expected version. */
export class VersionConflictError extends HawserError {
  override name = 'VersionConflictError';

  constructor(
    message: string,
    readonly currentVersion: number | undefined,
    /** Every failed check of an atomic append. */
    readonly conflicts: { stream: string; currentVersion: number }[] = [],
  ) {
    super('version_conflict', message);
  }
}

/** The stream is erased, its tenant is deleted, or the events asked for have expired. */
export class ErasedError extends HawserError {
  override name = 'ErasedError';

  constructor(
    message: string,
    /** The stream's oldest kept version, if only earlier ones have expired. */
    readonly firstKept: number | undefined,
  ) {
    super('erased', message);
  }
}

/** An append named another history than its shard has. The client deals with it, and the caller never sees it. */
export class OtherHistoryError extends HawserError {
  constructor(
    message: string,
    readonly history: number,
  ) {
    super('lost_in_restore', message);
  }
}

/** A node has looked, and found no event with that id. Another `not_found` is only about the path. */
export class NoSuchEventError extends HawserError {}

export function badRequest(message: string): HawserError {
  return new HawserError('bad_request', message);
}

export function isRetryable(error: unknown): error is HawserError {
  return error instanceof HawserError && error.retryable;
}

export function messageOf(error: unknown): string {
  if (error instanceof AggregateError) return error.errors.map(messageOf).join('; ');
  return error instanceof Error ? error.message : String(error);
}
