import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.ProtectionDomain;
import java.security.Signature;
import java.security.SignatureException;
import java.util.concurrent.atomic.AtomicBoolean;

/** A Java agent that makes each of a node's Ed25519 checks take ten times its CPU. The product has no such switch. */
public final class SlowSignatures implements ClassFileTransformer {
    private static final int FACTOR = 10;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final AtomicBoolean ANNOUNCED = new AtomicBoolean();

    public static void premain(String options, Instrumentation instrumentation) {
        instrumentation.addTransformer(new SlowSignatures());
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
        if (name == null || !name.startsWith("dev/hawser/protocol/crypto/VerifyingKey")) {
            return null;
        }
        ClassFile files = ClassFile.of();
        return files.transformClass(files.parse(bytes), ClassTransform.transformingMethodBodies((code, element) -> {
            if (element instanceof InvokeInstruction call && call.name().equalsString("verify")
                    && call.owner().name().equalsString("java/security/Signature")) {
                code.invokestatic(ClassDesc.of("SlowSignatures"), "verify",
                        MethodTypeDesc.ofDescriptor("(Ljava/security/Signature;[B)Z"));
            } else {
                code.with(element);
            }
        }));
    }

    /** Called in place of {@link Signature#verify(byte[])}. */
    public static boolean verify(Signature engine, byte[] signature) throws SignatureException {
        long began = cpuNanos();
        boolean valid = engine.verify(signature);
        long until = began + FACTOR * (cpuNanos() - began);
        while (cpuNanos() < until) {
            Thread.onSpinWait();
        }
        if (!ANNOUNCED.getAndSet(true)) {
            System.err.println("signature checks are slowed " + FACTOR + " times");
        }
        return valid;
    }

    /** A virtual thread has no CPU clock. */
    private static long cpuNanos() {
        return Thread.currentThread().isVirtual() ? System.nanoTime() : THREADS.getCurrentThreadCpuTime();
    }
}
