export type { Appended } from './batches.js';
export { connect, type Hawser } from './client.js';
export { ErasedError, HawserError, OutcomeUnknownError, VersionConflictError, type ErrorCode } from './errors.js';
export type { EventShape, NewEvent, StoredEvent } from './events.js';
export type { Batch, Feed, FeedFilter, FeedPage, FeedPlace, Gap } from './feed.js';
export { newId } from './ids.js';
export { RawJson } from './json.js';
export type { ConnectOptions, LoopOptions, Source } from './options.js';
export type { Position, Positions, PositionStatus } from './positions.js';
export type {
  AppendOptions,
  AtomicAppended,
  BatchResult,
  Erased,
  Page,
  ReadOptions,
  StreamAppend,
  StreamHead,
  Tenant,
  Usage,
} from './tenant.js';
export type { Handler, WorkOptions } from './worker.js';
