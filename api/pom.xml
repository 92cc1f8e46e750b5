<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hawser</groupId>
    <artifactId>hawser-parent</artifactId>
    <version>0.2.0-SNAPSHOT</version>
  </parent>
  <artifactId>hawser-api</artifactId>
  <description>Requests, replies and limits that clients and nodes share.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
