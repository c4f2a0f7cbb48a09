#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <sys/mman.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e9+t.tv_nsec;}
int cmp(const void*a,const void*b){return *(double*)a>*(double*)b?1:-1;}
int main(){enum{N=500,R=60};void**h[3];
for(int k=0;k<3;k++){char*m=mmap(0,66<<20,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);m=(char*)(((long)m+(2<<20))&~((2L<<20)-1));madvise(m,64<<20,k==1?MADV_HUGEPAGE:MADV_NOHUGEPAGE);memset(m,0,64<<20);
long lines=k==2?4096:(40<<20)/64;void**p=h[k]=(void**)m;for(int i=0;i<N;i++){*p=p;void**q;do q=(void**)(m+64*(random()%lines));while(*q);*p=q;p=q;}}
double t[3][R];for(int r=0;r<R;r++)for(int k=0;k<3;k++){usleep(3000);now();double a=now();void**p=h[k];while(*(void*volatile*)p)p=*p;t[k][r]=(now()-a)/N;}
for(int k=0;k<3;k++){qsort(t[k],R,8,cmp);printf("%s %.0f ns a line\n",(char*[]){"scattered 4K","scattered 2M","packed 256K"}[k],t[k][R/2]);}}
