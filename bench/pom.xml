<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hawser</groupId>
    <artifactId>hawser-parent</artifactId>
    <version>0.2.0-SNAPSHOT</version>
  </parent>
  <artifactId>hawser-bench</artifactId>
  <description>Only lints the Java that the scripts here compile as they run.</description>

  <properties>
    <unlinted>peers/**</unlinted>
    <errorprone.checks>-Xep:FutureReturnValueIgnored:OFF -Xep:DefaultPackage:OFF</errorprone.checks>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.hawser</groupId>
      <artifactId>hawser-lab</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <sourceDirectory>.</sourceDirectory>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <excludes><exclude>${unlinted}</exclude></excludes>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- Also lints peers/. Only CI turns it on, since it fetches Kafka and BookKeeper: see journal/layout.md. -->
    <profile>
      <id>peers</id>
      <properties>
        <unlinted>target/**</unlinted>
      </properties>
      <dependencies>
        <dependency>
          <groupId>dev.hawser</groupId>
          <artifactId>bookkeeper-rival</artifactId>
          <version>0</version>
          <type>pom</type>
        </dependency>
        <dependency>
          <groupId>dev.hawser</groupId>
          <artifactId>kafka-rival</artifactId>
          <version>0</version>
          <type>pom</type>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
