package dev.hawser.transport;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;

/**
 * An event loop that finishes the work that it has read before it reads more. Netty gives tasks a fixed time in each
 * round, however long the reading took, so a full thread takes in requests faster than it sends their replies.
 */
final class SocketLoop extends SingleThreadIoEventLoop {
    /** How long tasks may always keep a loop from its sockets. Netty's default is a second. */
    private static final int LEAST_TASK_MILLIS = 1;
    /** Acting on what was read, and answering it, takes up to about this many times as long as reading it. */
    private static final int TASKS_PER_READING = 2;

    private long readingNanos;

    SocketLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlers) {
        super(parent, executor, handlers, Integer.MAX_VALUE, RejectedExecutionHandlers.reject(), LEAST_TASK_MILLIS);
    }

    @Override
    protected int runIo() {
        // Without tasks the loop may sleep here, and is not behind.
        boolean behind = hasTasks();
        long began = System.nanoTime();
        int handled = super.runIo();
        readingNanos = behind ? System.nanoTime() - began : 0;
        return handled;
    }

    @Override
    protected boolean runAllTasks(long timeoutNanos) {
        return super.runAllTasks(Math.max(timeoutNanos, TASKS_PER_READING * readingNanos));
    }
}
