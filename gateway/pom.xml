<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.gridcast</groupId>
    <artifactId>gridcast-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>gridcast-gateway</artifactId>
  <name>Gridcast gateway</name>
  <description>The IEC 60870-5-104 gateway.</description>

  <dependencies>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-grid</artifactId>
    </dependency>
    <dependency>
      <groupId>org.openmuc</groupId>
      <artifactId>j60870</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-test-support</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-client</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.gridcast</groupId>
      <artifactId>gridcast-grid-application</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The seeded tests use one core each, so several can run at once. -->
          <forkCount>${integration.forks}</forkCount>
        </configuration>
      </plugin>
      <!-- The command's tests use this module's independent outstation. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals><goal>test-jar</goal></goals>
            <configuration><skip>false</skip></configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
