package dev.hawser.client;

/**
 * Stops an application that took the client's classes from a jar whose Netty is not renamed, such as the server's, and has
 * an older Netty of its own. Its calls would otherwise time out, and blame the cluster.
 */
final class NettyVersion {
    private NettyVersion() {}

    /** Looks for a late addition that the transport uses, since merged jars keep no version number. */
    static void require(ClassLoader loader) {
        try {
            var unused = Class.forName("io.netty.channel.epoll.EpollIoOps", false, loader).getField("NONE");
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this application's Netty is older than the Netty 4.2 release that Hawser"
                    + " was built with; depend on dev.hawser:hawser-client, which carries its own copy", e);
        }
    }
}
